# A busy guest had seconds to replay, and no standby

Script: none. The guest of `second-loss-pauses-a-large-guest`, with 58 MiB that it keeps rewriting, shows it. Found by: the audit of commit 9f02c04a.

**How it showed.** A busy guest of nearly 64 MiB paused for 2.09 s, once in 20 kills. At 300 MIPS we saw 0.9 s.

**The cause.** Much work brings a snapshot forward, but never so far that a host would write over 16 MiB a second. So a guest that changes 58 MiB has up to 3.6 s of work for a new replica to repeat. Only a guest's size earned it a standby.

**The mend.** The gateway reports when a snapshot that the guest's work calls for must wait over 0.5 s, by the word of two seats. Such a guest has a standby until that has not happened for five minutes.
A new gateway keeps the standby that it finds for 30 s, by when it can judge. The same guest now pauses for 0.01 s.

Writing snapshots four times as often would also have done, but ten such guests would write 640 MiB a second to one host's disk.

**The test.** `OneLiar.CannotAloneHaveAStandbyBuiltForItsGuestsWork`.

**The cost.** A fourth replica for such a guest, which counts in no quota, like that of a guest that has grown. One field more in a report, in format 3.
