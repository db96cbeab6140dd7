# A tick used up the rehearsals of a key

Script: `busy-tick-makes-a-restored-timer-charge-twice`, of which this is what [the first mend](five-faults-in-the-keys-of-timers.md) left.

Found by: the author of that mend, who listed it in backups.md. **It is open.**

**How it showed.** A guest has a busy tick that draws as many bytes as its keys have, through the same functions, as for the id of a trace. Its timers' orders were charged again after a restore, though the original had taken no input. Commit 9f02c04a had no such limit.

**The cause.** Rehearsals that found no call could take a twentieth of a guest's time, for each place that draws. The tick had used that up. So the original drew its key without a rehearsal, and the copy with one.

**Tried, and undone.** With no limit, every draw of a timer was rehearsed, and the keys were kept. But a tester found a worse bug (`rehearsed-tick-shuts-out-requests`).
A rehearsal costs 2.2 ms if the guest uses a file. A guest whose tick was shorter than that, and drew, was overdue after each, and never took a request again. That needed no fault and no restore.
Any limit, however loose, brings the old bug back for a tick that reaches it.

**The tests.** `Keys/RestoredTimers.OpenBugADrawnKeyIsLostIfABusyTickDrawsInTheSameWay` is expected to fail. `ThatDrawForNoCallAreHardlySlowed` fails without the limit.
