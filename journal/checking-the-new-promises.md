# Checking the new promises from outside

Standbys, shedding, withdrawals and the new holds came in together, and [the promise check](../tests/promises/README.md) knew of none. No guest in it had a standby, its rule on placement did not count one,
no host was overloaded, and no client that gave up stayed to hear the answer. Twelve episodes now do those things. All figures are from 20 shared cores, at a load average of 30 to 75 unless another is given.

No run lost or doubled an input, or gave a wrong reply. The longest pause was 1.43 s. A guest of 200 MiB whose seat was killed, twice in a row, paused for under 0.1 s.

## One defect

A guest with 30 requests a second got five 503s beside a flood, all on new connections. The gateway had 5% of a core, so the quiet guest's own line waited over 400 ms too, and that alone made it count as flooded.
Promise 8 says that this never happens below 200 requests a second. A guest is now turned away only if it has lately asked for more than that.

## Two wrong rules

- **`no-hurried-descent`** trusted a leader's status half a second after it woke. Gateways report once a second, and this report was about 2.5 s old, so the hold seemed to begin later than it did.
  Leaving out a whole second would have blinded the rule. A report says how long its epoch has lasted, which gives its age, so only those that are surely too old are left out.
- **`learner-kept`** counted learners. It saw two, but both took a seat: one a dead host's, and one a late host's. It now asks that every learner take a seat.

## What fails on a busy machine

**`unshifted` is mostly the clients' noise.** It compares quartiles of the delivery time less the time of sending. Deliveries are on ticks, so most of that is where in the tick the client happened to send.
The short run has under 100 requests on each side. Shuffling them between the sides, which removes any real shift, broke the 1 ms in 18 to 42% of the shuffles. With the long run's 400 it is at most 1%, but a starved client sends in clumps.

| run | shift, ms | by the place of sending in the tick alone | requests not on their first tick: before, after |
| --- | --- | --- | --- |
| short | 1.11 | 1.22 | 1.1%, 3.2% |
| short | 1.48 | 1.57 | 1.0%, 2.2% |
| short, at a load of 14 | 1.44 | 1.44 | 0%, 0% |
| long | 1.57 | 1.51 | 1.1%, 1.1% |
| long | 1.00 | 0.66 | 5.3%, 3.0% |

The long run made 24 comparisons, and those are the two that failed. No median was late in any of the 24. The rule is unchanged.

**`release-unshifted`** failed in 8 of the 24. In three other failures we looked at two more guests at the same moments, and their replies wandered in the tick by 2 to 4 ms as well.
That points to a gateway or a client that waits for a core. The record cannot tell which.

**`quiet-hardly-waits` still fails, and the clients are not the cause.** Of eight floods, it held at a load of 29 and in one at 52, and missed with 0.34 s at 33. In the other five, at 51 to 67, it missed widely.
On open connections the p90 was then 0.31 to 1.47 s, while the same kind of client, at other gateways, has its replies in under 0.1 s. [The gateway gets less than its 5%](a-gateway-that-stalls.md). Six more floods, at a load of about 50, all missed too.

## The budget under many failures

One run changed a guest's gateway about 35 times in six minutes. That spent its 64 slips and 12 more, and it was suspended, as [the schedule](../docs/schedule.md#holds) says that it will be.
