# A stopped guest's name was free again after ten seconds

Script: `stopped-name-is-free-after-ten-seconds`. Found by: a tester of [the first mend](stopped-guest-confirms-payments.md).

**How it showed.** The same scene, with the stop and the restore 15 s into the cut. Both succeeded, and of 7 confirmed payments the guest had 2.

**Cause.** The mend took a closed link for proof that the host's process had ended. But the controller itself closes a link that has been silent for 10 s.

**Mended.** A closed link counts for nothing. Instead the name is free if every gateway is heard, since no guest serves without one.

**Tests.** `AStoppedGuest.*` in `unit.controller`. **Cost.** Hosts that were killed now hold the name too, for as long as a gateway is also down and not forgotten.
