# A gateway that stalls

## The problem

The promise check's `quiet_beside_flood` floods a gateway that runs for 1 ms in every 20. A quiet guest there slipped on about one batch in four, and its p90 was often over the check's 0.3 s. We took the one for the cause of the other.

The gateway charged its own stalls to its guests in three ways:

- It gave back less than a tick of the time by which it was late in sending a batch, and a stall is over two ticks.
- It waited 2 ms for its hosts' sockets to be read, by the clock. One stall used that up.
- Frames that lie unread all bear the date of the last one. So a copy that came during a stall could seem late, though nothing had been judged yet.

## What we did

It now gives back all of its lateness in sending, and waits for eight turns of its loop as well as 2 ms. A copy is not late for a judging that has yet to happen.
No host has a say in how long a stall is. A step that is not complete when it is judged is a slip, as before. `Stalls.*` in `tests/unit/gateway/core` has both sides.

## What it gained, and what it did not

The last two rows ran the two builds at the same time, on 32 cores. The first ran them one after the other.

| episodes of each | load average | the quiet guest's slips: before, after | episodes with a p90 over 0.3 s: before, after |
| --- | --- | --- | --- |
| 4 | 44 before, 25 after | 134, 26 | 2, 0 |
| 12 | about 25 | 340, 49 | 0, 1 |
| 12 | about 50 | 448, 148 | 10, 10 |

So most slips went, and **the waits did not change**. The quiet guest had been on rung 0 in 26 of the 28 episodes before, too.

Its usual wait is 0.1 to 0.2 s, which is five to ten of the gateway's turns on a core: it must be read, sealed, judged and written, each beside the flood's share. We did not measure those parts apart.
In the one failure at a load of 25, the slowest tries were on new connections, at 0.3 to 1 s. And the milliseconds that the gateway is allowed are by the clock, so on a busy machine it waits for a core in them, and gets under 5%.
