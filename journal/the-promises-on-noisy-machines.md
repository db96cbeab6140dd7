# The check of the promises on noisy machines

**The problem.** `promises`, `promises.roll` and `promises.commerce` are the longest tests of real processes, and CI had refused work over two of them without keeping a cause. They should fail only on a bug.

A model ran them while a quarter of their processes, or one time in ten all of them, were frozen at random. Short stalls last 20 to 300 ms, and come every 50 or 200 ms. Long ones last 300 to 1,500 ms, and come every 2 s. The machine was busy with other work throughout.

## What failed

| test | rule | cause |
| --- | --- | --- |
| `promises.commerce`, 2 of 10 under short stalls | `recovers` | Guests did not get their third zone back. We took this for [the bug of hiccups](bugs/hiccups-keep-two-seats-in-one-zone.md), but with that fixed 4 runs of 11 failed. It was [a storm that did not end](bugs/a-lasting-storm-kept-two-seats-in-one-zone.md). |
| `promises.roll`, 1 of 3 under long stalls | `no-node-dies` | A gateway of 0.3.0 lost its guests in a stall, got SIGTERM, and stayed for 55 s. The manual allows 65. The check waited for 30, and took the later exit for a death. It now waits for 90. |
| `promises` twice, and `promises.roll` once | `answered`, `recovers` | The machine ran out of memory, and for 90 s hardly ran anything. A client's timeout of at most 8 s took 37. Nothing was changed for these. |

In the last case `right-diary` and `no-stray-delivery` broke too, since those rules need every reply. So read `answered` first.

## What was found by reading

None of these was seen to fail a run.

| where | the chance | now |
| --- | --- | --- |
| Clients | A fault could come before their processes had started. | The faults wait for them. |
| `rung-needs-slips` | It did not know that long work waits once it has been charged. | It excuses a guest that has such work and owes bits. |
| `bits-lengthen-the-deadline` | It was too wide: any pause excused rung 0 for the rest of an epoch. | Only a resumption that the guest could afford does, until the next charge. |
| `never-on-one`, `log-is-verified` | A process runs on until one of its threads takes SIGSTOP. | The episode waits until all have stopped. |
| `log-is-verified` | With four seats, the one to be spoiled might not have the payment. | The fourth is killed too. |
| `rung-outlives-a-gateway` | The gateway could be killed amid the slip, before the log had the rung. | Two replies come first. |
| `keeps-serving` | With no control plane, the reply had to come within a fixed time. | It is waited for, and `--timed` bounds it. |
| An episode's own guest | Its six minutes included the whole roll. Running out of them could also end a run early, and pass. | The roll does not count, and running out fails. |
| `deploy` and `restore` | A stall can change the leader, and the command then says to look at the status. | The check does so. |

## What was left

- **Forgeries.** On one noisy record, each was made in all eight parts of the run. All were caught in all eight, but for one that was caught in four. One is enough, so nothing was changed.
- **`restore_unfinished`** needs a backup to catch unfinished charges. It caught 18 and 19 of 20, which is a margin of about 8 s.
- **The 90 s for a recovery** are still a bound on real time. A storm holds a new fourth seat or a third zone back for 30 s, and the longest such wait that passed was 59 s.
- **`comes-down`** does not know that a guest keeps its rung while a trouble is lasting. Only `--timed` asserts it.

## The load of the cluster tests

It had room for one second of requests, and its tries of 500 ms all time out on the top rung. After 75 s there at 450 requests a second, it did not finish within two minutes. With a deeper pipeline and `--slow-try-timeout`, it lost nothing, and its median reply took 2.08 s.

A timeout that follows the replies' pace was rejected. It would grow in every pause, so fewer repeats would race their originals through a failover. This one grows only on request, and only after ten seconds with no timely answer to a first try.
