# Two stale disks outvoted the newest

Script: `rebuild-of-old-disks-unrevokes-a-token`. Found by: a tester of [that fix](a-name-taken-in-a-rebuild.md).

**How it showed.** On disks of format 2, one seat had missed a change of the callers' token and another came back from an old copy. The rebuild brought back the revoked token, and said nothing.

**Cause.** With no seal over the settings, it took those on which two disks agreed, however old they were.

**Mend.** The older seal does prove that a later config existed. If a single seat has the latest, and a second disk agrees on the guest's names, that seat's settings are taken.
If two disks have the latest and differ, the guest is refused until the operator names the host that is doubted.

**Tests.** `Seals/Forgery.IsNotSuspectedOfTheOneSeat*` and `.OfOldSettingsDoesNotOutvote*`.

**Cost.** On disks of format 2 only, an intruder's seat can forge its own guest's settings if both other seats happen to have missed the last config. Those disks hold nothing that could tell.
