# A replica moves in whole steps

**The problem.** Three hosts stop the same guest at different horizons and budgets, and one of them
may restore it from disk halfway. None of that may show in an output or a hash.

**The rule.** The engine has one question, `next_step()`: at what virtual time does the next thing
happen? A step is a run of the guest up to one host call, the taking of one input, a timeout, or one
answer that is owed. A horizon or a budget decides only whether the step is taken yet. A waiting
guest's clock does not follow the horizon; it jumps when something happens. Inputs are taken only
when the guest waits, so repeats are answered then too. Answering them on delivery would be quicker
for a busy guest, but would need a second clock beside the guest's.

**What the guest must not see.** An input's id contains its place in the log, and the number of log
entries follows the hosts' speed. So the guest gets a counter of its own as its handle.

**Bounds.** Each was chosen to keep "every input is delivered once, and answered once".

- A guest that hoards requests: refusing new ones would leave saved inputs undelivered, and blocking
  them would also block the call results that it waits for. Tercet answers the oldest with 502.
- Replies and calls cost virtual time by the byte, which caps their rate whatever `mips` is. Log
  lines are dropped instead, so that a stray `printf` costs no latency.
- Repeats that waited for a reply get it one to a step. All at once could be 8,192 × 1 MiB.

**The property test was weaker than it looked.** It passed at the first attempt, so we planted bugs.
Leaving the log limiter out of the snapshot went unnoticed, and so did leaving out the answers owed
to repeats. Random horizons almost never fall in the microsecond after a reply, and no command logged
enough to be limited. The test now also restores one nanosecond after outputs that it knows will
come, and floods the log. Each of the two bugs then failed it in three runs of three.
