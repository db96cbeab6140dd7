# Judging time in CI

**The problem** (K145). CI runs `tests/promises` without `--timed`, so there neither the 2 s pause nor unshifted timing can fail.

**The options.** `--timed` would let a busy machine decide: three of 0.2.0's four long timed runs failed some rule. The simulator runs the real controller, gateway and hosts in simulated time, so a seed's result is the same on any machine. It had stories for both promises, but no planted bug had tested those of the pause.

| planted bug | the stories that there were | `pause-as-clients-see-it` |
| --- | --- | --- |
| A seat is replaced only after 2 s | `host-lost` fails, at seed 0 | Fails, at seed 4 |
| A silent gateway is borne with for 2 s | `gateway-lost` fails, at seed 4 | Not run |
| A new gateway says that it serves, but takes no input for 2 s | **Missed** by 60 seeds of `gateway-lost`, which takes the gateway's word | Fails, at seed 1 |
| Nobody stands against an unheard leader for 2 s | **Missed** by the 2,220 seeds of `sim.seeds` | Fails, at seed 55 |
| A slow host makes inputs miss every other tick | `noisy-neighbour` fails, at seed 0: the guest's trace differs | |
| Release waits for the slowest replica | `one-slow-host` fails, at seed 4 | |
| A slow replica moves its seat's proposal | `slow-replicas` fails, at seed 2 | |

Other tests were not run against the two that were missed.

**The choice.** The new story loses a seat or the gateway, in half of its seeds with the leader, while a client calls every 20 ms. It fails if no reply comes for 2 s. With no planted bug, 2,000 seeds pass. CI runs 100.

**What it cannot see.** The simulator fakes the network, disks, etcd and the cost of CPU. So a slower TLS handshake or translation of a module, or a shift in the real event loop, shows only on real processes. CI checks that the planted bugs still apply, and `make planted-bugs` that they are caught.
