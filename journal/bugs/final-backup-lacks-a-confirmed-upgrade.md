# A final backup lacked a confirmed upgrade

Script: `final-backup-lacks-a-confirmed-upgrade`

Found by: a model's outside test of 0.3.0.

**How it showed.** `stop --backup` began just after an upgrade was ordered. Both succeeded, and the file had the former settings.

**Cause.** A stop lost its hold when an upgrade was ordered, but not when one took over.

**Fix.** Every change of the guest's revision ends the hold, so that stop is refused and the guest serves on. An upgrade is confirmed only by that change, so no confirmed one can be missing.

**Test.** `Upgrading.ThatTakesOverAmidAStopHasThatStopRefused`
