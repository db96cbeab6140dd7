# Stalls kept an overloaded guest's limit down

Found by: a model, from the known issue that a limit can take eight minutes to double.

**How it showed.** Seats were overloaded for five minutes, and then became four times as fast, but each stalled for 80 ms of every second. In exact time, their guest was refused for 302 s more, on average over 80 seeds.

**Cause.** A limit grows once two seats have seldom had a queue. After each yes the gateway asks for more, down to a thousandth of the time. Any stall of 16 ms left a queue that counted, however quickly the seat ran it.

**Fix.** A queue that appears all at once does not count for as long as that queue is, which is what a seat needs that is under half busy. The question is charged as before, so the bound on the leak is unchanged.

| a queue counts as a stall's if it jumps by | refused for, s | bits owed after five minutes of overload |
| --- | --- | --- |
| Never, as before | 302 | 58 |
| 43 ms | 95 | 58 |
| **16 ms** | **22** | **58** |

That model's seats do not stall during the overload, so the last column does not show what hosts on a shared core would pay.

**Still open, by reading.** A seat that goes on reporting while its guest gets no CPU has a queue that grows slowly, and that still counts. So does a stall that begins before the last is made up for.

**Test.** `MeteredOverload.HostsThatHaveRoomAgainGetTheirLoadBackThoughTheyOftenStall` failed in 10 seeds of 12 without the fix.
