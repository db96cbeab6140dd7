# A tick used up the rehearsals of a key

Script: `busy-tick-makes-a-restored-timer-charge-twice`, of which this is what [the first mend](five-faults-in-the-keys-of-timers.md) left.

Found by: the author of that mend, who listed it in backups.md.

**How it showed.** A guest has a busy tick that draws as many bytes as its keys have, through the same functions, as for the id of a trace. Its timers' orders were charged again after a restore, though the original had taken no input. Commit 9f02c04a had no such limit.

**The cause.** Rehearsals that found no call could take a twentieth of a guest's time, for each place that draws. The tick had used that up. So the original drew its key without a rehearsal, and the copy with one.

**The mend.** The limit is gone, with its table of places. Every draw of a timer is rehearsed.

**The test.** `Keys/RestoredTimers.KeepTheirKeysThoughABusyTickDrawsInTheSameWay`.

**The cost.** In a guest that may make calls, a timer that draws and makes no call is charged twice for its work up to its next wait, and about 0.15 ms more. So a tick that draws and then computes can take twice as long.
A guest that draws, and waits for 1 ms, ran over 18,500 times in 20 s, and now runs 17,350 times.
