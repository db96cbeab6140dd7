# A vote on time before the state has come

Scripts: `second-loss-pauses-a-large-guest` and `second-failure-stalls-a-large-guest` (K86). Test: `sim.open-bug.large-guest-loses-two`. **The bug is open.** This was tried, and is not in the product.

## The problem

A large guest that loses a second host before its standby is built has two replicas. It pauses for the rest of the copy. But a proposal speaks only of how soon a host logs an entry, so a learner could propose before it has the state.

## The trial

It took about 110 lines:

- The stage begins once a guest with scheduled releases has lacked a third seat for 500 ms.
- A learner with an empty log is sent `LogFrom` after its `Rebuild`. It logs entries in a new stage between fenced and following. The order is repeated within the session, and the window goes by what is synced.
- Once it has synced the log, it is sent `ProposeEarly`. `Decider` hears it, and `no_seat_is_down` counts it. It counts for no save, output or hash.
- It keeps its proposals when it is admitted and seated. It loses its session if the guest outruns it, or the third seat comes back.
- The controller is still told that the guest is paused, so that a reserve races.

| | without | with |
| --- | --- | --- |
| The second loss of 500 MiB | 2.6 s, as first reported | 0.55, 0.78 and 0.79 s |
| The second loss of 750 MiB | about 4 s, likewise | 0.5 s |
| `large-guest-loses-two` | no seed of 10 passed | 14 of 20 |
| 200 seeds of `--large`, and 30 of each of three stories of bad learners | | all passed |
| `key-by-a-crash`, seed 2 | 135 bits in 151 s | the same |

For those runs the audit accepted a learner's proposals, and took any learner for a third voter. That is weaker than it must be. In the one failing seed that was read, a standby that had been called on never proposed. Why was not traced.

## Why it is not in

- **It is not shown that the bound on the leak holds.** Outputs wait for the slower of two replicas. The meter charges for that, but not on the top rung, since a host that is over 2 s late is down. With two replicas none ever is: lag is measured from the second-fastest. Also a supplier chooses when the copy ends, and a learner when its session does. Each is a short pause that nothing charges for.
- **The earlier design cannot keep the 2 s.** It held the guest on the top rung throughout. That wait is eight strides of 256 ms, so each reply would take over 2 s.
- `SeatModel` has no times, so it cannot check the stage. It already lets a host without a seat hold the log, and the trial changes no quorum.

Next: mark the slower of two replicas down by its lag behind the faster, allow the stage once for each loss and charge for its end, trace the early vote for the audit, and write an attack on a supplier.
