# A stopped guest's name was free again after ten seconds

Script: `stopped-name-is-free-after-ten-seconds`. Found by: a tester of [the first mend](stopped-guest-confirms-payments.md).

**How it showed.** The same scene, with the stop and the restore 15 s into the cut. Both succeeded, and of 7 confirmed payments the guest had 2.

**Cause.** The mend took a closed link for proof that the host's process had ended. But the controller itself closes a link that has been silent for 10 s.

**Mended.** A closed link counts for nothing. [A stop now waits for positive word](stopped-guest-confirms-payments.md), and the name is taken until then.

**Tests.** `AStop.*` in `unit.controller`. **Cost.** Hosts that were killed hold up the stop too, for as long as a gateway is also down and not forgotten.
