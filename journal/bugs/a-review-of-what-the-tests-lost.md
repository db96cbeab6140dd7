# A review of every line that the tests had lost

Script: none. Found by: a reviewer who wrote none of them, and compared them with those of commit 9f02c04a.

Most changes were mechanical, or pin a rule that a mend changed as exactly as they pinned the old one. That includes `slow-request`, the transcript of an overrun, and the two keys through a heavy start that are expected to fail again.
The system passes all that was tightened.

| check | how it was weaker | what it is now |
| --- | --- | --- |
| `one-slow-host` | A scene that slipped with no fault was told again on an easier disk. | As at 9f02c04a. |
| `slow-replicas` | Only the first cut needed a queue in the hosts' traces. | Each needs one of requests since the last, and a lift needs a cut. |
| `weeks` | It excused a refused key at any gateway. | It excuses none, since [that bug](a-key-after-a-drifting-sleep.md) is mended. |
| The audit of a parked batch | It missed some decisions that had been saved. | It counts one that was made ahead, a batch that was sealed in the same instant, and a saved batch in or after the place of the parking entry. Entries without inputs are not traced as saved, and never were. |
| `no-hurried-descent` | A lift excused as much as a cut does. | It excuses 3 s less, since its cut was that much earlier. A new forgery shows that. |
| Three tests of `Forgery` | They did not ask that both guests come back. | They do. With seals of format 2, two still need `--force`, [by design](two-stale-disks-outvoted-the-newest.md). |
| `heavy-starts-in-a-row` | It was deleted when its cause was undone. | It is back, and must pass. |
| `dawdling-racer` | It passed even if an overtaken learner was given up. | It fails then. |

`sim.mended-gateway` and `OneLiar.CannotTakeTheTime*` were seen to fail without their mends.

**Still weaker than at 9f02c04a.**

- `ThrottledGo` and two tests of JavaScript ask again when busy hosts shed load or time out. Their answers must be as before.
- So does [`test_crashes_among_other_requests_cost_only_themselves`](a-burst-of-crashes-was-shed.md) when it is shed, in Rust as well as in Go. In it and in `ThrottledGo`, one slip of the right kind excuses any number of refusals.
- The JavaScript engine's own tests lack two assertions that Node fails too.
- On real processes, a learner [replays its slowest request](two-cluster-tests-that-failed-now-and-then.md) only with `--release at-once`. `slow-request` has it on a schedule.
- `nothing-forgiven` excuses [a slip that died with all who knew of it](a-slip-that-nobody-had-logged.md).
- In format 3 a restored guest's slow calls hold a new request back for longer. `RestoredCalls.OpenBugThatAreSlow*` shows that.
