# A failed restore to an earlier time promised too much

Found by: a model that tested [the fix of such restores](a-failed-until-started-a-stopped-guest.md) on real processes. No release had this bug.

**How it showed.** The fork's hosts lost its state, and the archivers were down for 55 s. The command failed, and said that the guest would go on where it was. When the archivers returned, the guest served at the earlier time, as had first been asked.

**Cause.** The message came before the continuation's seal. Until that seal, the fork that is listed can still start.

**Fix.** Before the seal, the message says that either may happen. Fencing the fork first would need the archivers, which are down.

**Test.** None shows this message.
