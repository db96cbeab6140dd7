# Stalls keep an overloaded guest's limit down

This bug is open.

Found by: a model, from the known issue that a limit can take eight minutes to double.

**How it showed.** Seats were overloaded for five minutes, and then became four times as fast, but each stalled for 80 ms of every second. In exact time, their guest was refused for 302 s more, on average over 80 seeds.

**Cause.** A limit grows once two seats have seldom had a queue. After each yes the gateway asks for more, down to a thousandth of the time. Any stall of 16 ms leaves a queue that counts, however quickly the seat runs it.

**A fix** was built and undone. With [its patch](../patches/excuse-a-stalls-queue.patch), a queue that appears all at once does not count for as long as that queue is, which is what a seat needs that is under half busy.

| a queue counts as a stall's if it jumps by | refused for, s | bits owed after five minutes of overload |
| --- | --- | --- |
| Never, as before | 302 | 58 |
| 43 ms | 95 | 58 |
| 16 ms | 22 | 58 |

But that model's seats do not stall during the overload. Seven real guests whose hosts shared one core were then overloaded for 70 s, in two pairs of runs on a busy machine. The most that one owed was 89 and 99 bits with the patch, against 67 and 62 without, and the 99 left a wait of 2 s.
Our reading is that a host that waits for a full core looks just like one that has stalled, so seats say yes too often, and each wrong yes costs a cut.

**Test.** `StallingHosts.OpenBugGetTheirLoadBackOnceTheyHaveRoomAgain` is expected to fail. Its scene shows the bug in 10 seeds of 12.
