# Two stale disks outvoted the newest

Script: `rebuild-of-old-disks-unrevokes-a-token`. Found by: a tester of [that fix](a-name-taken-in-a-rebuild.md).

**How it showed.** On disks of format 2, one seat had missed a change of the callers' token and another came back from an old copy. The rebuild brought back the revoked token, and said nothing.

**Cause.** With no seal over the settings, it took those on which two disks agreed, however old they were.

**Mend.** The older seal does prove that a later config existed. If a single seat has the latest, and a second disk agrees on the guest's names, that seat's settings are taken.
If two disks have the latest and differ, the guest is refused until the operator names the host that is doubted.

**A second fault.** Found by: the author of that mend. An intruder's seat could then forge any of its own guest's settings, if both other seats had missed the last config: a module, an upgrade, the origins that it may call.
Now a single seat is believed only of a new token for callers, and only if the seal shows that the config was written within one epoch and lineage. For anything else the guest is refused, with the names of the settings that differ, until the operator says `--force` or `--lost`.

**Tests.** `Seals/Forgery.IsNotSuspectedOfTheOneSeat*`, `.OfOldSettingsDoesNotOutvote*`, `.OfOtherSettings*`, and `.*ByTheOneSeatThatHeardOfTheLast*`.

**Cost.** On disks of format 2 only, a guest whose last upgrade is on a single disk needs one more command.

**What cannot be mended.** The token itself can still be forged, on disks of format 2. A seat that alone heard of a true token and one that has put its own in that place hold the same bytes but for the hash, and nothing else ever held it.
No controller of that format kept anything outside etcd, and a gateway has the hash only in its memory. To let neither token in would shut out the callers of an honest guest.
To refuse both would break the promise that a guest comes back with one disk old. `Seals/Forgery.OpenBug*` shows it.
