# The fourth seat

## The problem

With three seats, a host that crashes or pauses for 2 s pauses its guests, at a moment that it chooses. In the simulator that passed a key of 128 bits in 148 s (`key-by-a-crash`) and 178 s (`key-by-a-pause`).
No meter can stop that, since the pause is the promise: nothing is delivered on two proposals. A large guest already paid for a fourth replica, its standby, which counted for nothing.

## What was chosen

Four seats, of which any two save and release, and any three deliver. Two pairs need not meet, which is safe because etcd gives each epoch to one gateway. What must meet every pair is the set of logs that the next gateway reads.

**One rule for recovery.** For each pair that could have saved, one seat must be intact, or both must have been read and one be whole. For three seats that is just the old rule.

**Zone mates.** With three zones, two seats share one.

| option | verdict |
| --- | --- |
| Any two save | The loss of that zone loses acknowledged inputs, and leaves two logs where three are needed. |
| Three save | One host decides a slip whenever one other is late, as with three seats. |
| The gateway compares the hosts' zones | A host can come back with another zone. A recovery would then judge old entries by new labels. |
| **The assignment records the pair that does not count** | Chosen. It changes only by the steps of a swap, and counts in the lineage, so an old copy of etcd cannot bring an earlier pair back. A rebuilt guest starts with none, which makes its recovery stricter. |

**One kind of change.** A swap, a fourth seat that joins, one that retires and new zone mates all go through the old joint quorum and its notice on disk. After a lost etcd, an open notice of a join or a retirement seats all four, which is right whether or not etcd recorded it.

**A bad seat is retired, and not replaced.** To build a learner beside four seats needs a fifth host that is a stranger to all four, and leaves a dead seat in place for a whole copy. In that time, a second host that is lost with the gateway leaves two logs of four, and needs an operator. Two of three do not.
So a seat whose process is gone is retired at once. A silent one is kept for about as long as a copy would take, since it may come back (`second-pause-stalls-a-large-guest`, `short-stall-wastes-the-standby`).
Swaps among four remain, for planned moves and for a guest that is down to one seat: that one can retire nobody, since its inputs would be on one seat of three.

**The median** is the second earliest proposal heard. With three seats it could never fall. With four it can: two late seats decide one batch, and the other two the next. So it is held at the last decision, and the audit knows that.

**Two against two.** The first pair wins each vote, so two replicas that are wrong alike could win some replies and lose others until the next checkpoint. Comparing late copies would not close that, since a seat drops the replies that nobody awaits. It takes two faults, and is left.

**The archivers** needed no change. They get the log from the gateway, and take a snapshot from any seat by its agreed hash.

## The model

`SeatModel.*` visits every state of five hosts and three epochs, with any number of changes of seats, and asks the product's own `Quorum` and `covers_all_saved`. Each of five rules is also taken away in turn, and the model then finds a loss.

| fault | states | lost |
| --- | --- | --- |
| One old or empty disk at a time | 260,181 | none |
| A liar, and the saved mark arrives | 150,220 | none |
| A liar, and every log is read | 151,719 | none |

The first version also ran the replaced gateway beside the new one, and kept every change open as a state of its own. It did not end in 200 s. With changes made in one step once the input is sealed, it found no loss in 95 s.
The old gateway was then left out, since all that it can do it could have done before it was replaced. Each case now takes seconds. The rebuild from disks is not in the model: `etcd-lost` and `EvidenceTest.*` have that.

## What was measured

| attack, one seed | three seats | four seats |
| --- | --- | --- |
| `key-by-a-crash-briefly` | 135 bits in 151 s | 0 in 246 s |
| `key-by-a-pause-briefly` | 135 bits in 175 s | 0 in 241 s |

A sweep of stories with faults, liars, old disks, zones and a lost etcd, for guests that need four replicas, passed 53,118 seeds and lost no saved input. It fell short of the 100,000 that were wanted. Of 41 that failed:

- 39 had no room to deploy their guests in three zones, and so ended before any fault.
- In `--large --first 1022475`, the control of `noisy-neighbour` failed: its slow hosts moved no median.
- In `--large --zones --story melee --first 1031541`, a guest on three hosts stayed paused. After bit rot and two upgrades, one host had a damaged module and never restored its replica. [All three were traced later](forty-one-seeds.md).

On real processes, `flipped-bit-pauses-a-large-guest`, `second-pause-stalls-a-large-guest`, `standby-strands-a-guest`, `standbys-shut-out-new-guests`, `hung-spares-prolong-the-pause`, `slow-spares-are-tried-in-turn` and `hung-disk-blocks-replacement` pass.
`short-stall-wastes-the-standby` waits for the controller to act on a stall of 0.4 s, which it no longer does. Without that wait it passes.

## What went wrong

- **Every guest with four seats moved one of them for ever.** Placement counted machines only up to three, so the fourth seat always looked crowded. A story of random faults passed all the same, since nothing was lost. One that compares a run with faults to a run without found it.
- **A gateway that was cut from one zone lost its guest**, because two missing seats were taken for a lost quorum. The move took over 2 s. A gateway that can still save now stays (`zones-cut-apart --large`).
- A learner that became the standby kept its reserve beside it, and that became a standby beside four seats. An assertion found it in 1 seed of 1,500.
- The audit took two zone mates' copies for a second copy, and so found a reply late.

## What was deleted, and what was not

Second standbys are gone, with their own books in placement, their three size rules, and the former seat that stood by. So `second-loss-pauses-a-large-guest` fails again, with a pause of 3.9 s, and `second-failure-stalls-a-large-guest` must too, as `sim.open-bug.large-guest-loses-two` records.

The race against a learner was deleted and then put back. A guest with three seats gains nothing from all this, and without the race a lying learner pauses it for over 3 s (`dawdling-learner`). Its reserve is now placed like any standby.
The stage in which a replica only runs along therefore stays, for that reserve and for format 3.

The status keeps three seats under `replicas`, and shows the fourth as `standby`. Scripts wait for exactly three voting replicas.
