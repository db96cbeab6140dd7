# Work that outran its hosts, and a 504 that showed a reset

Three failures had been left without a cause.

## A napping guest stopped answering on one core

`test_greedy_tenants.Fetching`, with the whole cluster on one core, waited 60 s in vain in three runs of three. The hosts were busy, and had been sent nothing new for ten seconds.

| guess | what came of it |
| --- | --- |
| Its slips stop its clock, so the nap never ends. | True, but it does not say why the hosts were busy. |
| Checkpoints queue up, since each copies 40 MB of untaken results. A profile had `Engine::save` on top. | Wrong. With one checkpoint at a time it still hung. |
| The buffer of `Engine::save` grows by copying. | Reserving it changed nothing, and was undone. |
| **A profile with call stacks** | 71% of the core was in `Replica::change_idly`. |

An idle guest's core has a digest, so that a flipped bit is found. Every jump of its clock and every held span checked that digest and made a new one, and the core includes the untaken inputs.
A frozen guest with an open call has both in each entry. That was four copies of 40 MB for an entry that gave it no time, so the congestion fed itself.

Waiting inputs now have a digest of their own, which only the scrubber compares. The guest woke after about 17 s on a core that idle builds shared. Its nap is 4 s, and the rest is its clock standing while three hosts, the gateway and the partner move 90 MB on that core.

## `one-slow-host`, seed 7000044

A seat that had no fault stopped running for 23 ms. The scene orders a snapshot every 20 ms, and its disks take longer. So each host held ever more unwritten snapshots, until `outruns_its_disk()` stopped the replica. Whether that happened within the story turned on unrelated draws.
We had twice [blamed the scene](bugs/simulator-checks-that-were-wrong.md). But the gateway knows what is stored, and ordered more regardless.

It now orders no checkpoint until two seats have passed the last, and then lets the guest run for as long as that took. A snapshot that is merely due waits for two seats to store the last, for up to 2 s. The story and its seed are unchanged.

## `same-slips-with-calls`, seed 1332

The seeds had moved since: 597 and 2028 failed, of 3,000. After a link's reset the gateway holds its tick for up to 4 ms, and the 504s of that tick left as much later. That told of a reset, with no slip.
Timeouts are now given on the tick itself, held or not, and counted in whole ticks. All 3,000 seeds pass.
