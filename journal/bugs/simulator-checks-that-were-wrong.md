# Four of the simulator's own checks failed a few seeds

Script: `simulator-seeds`. Found by: the audit of commit 9f02c04a.

Any change to the system gives each seed another run, so a check that is wrong in 1 seed of 300 can fail `make test` on any commit. None of these was a bug in the system.

| how it showed | cause | mended by |
| --- | --- | --- |
| `siege`, seed 7300235: "has vacated h1 with no learner for it" | A seat that is vacated and whose host is then forgotten has no address to be given back, so it rightly stays vacated. | The census excuses a vacated seat only if it is also forgotten. |
| `etcd-restored --listen`, seed 7700291: a client was never answered | A client gave up for good once the old etcd did not list its guest, yet was still waited for. | It asks again, unless its guest was stopped. |
| `learner-starves` and `learners-unreachable` with `--large`, seed 7000000: "no learner" | The host that was killed could be the standby's, and then no learner is needed. | They kill a seat's host. |
| `passing-queue`, seed 7700841, and `one-slow-host --listen --large`, seed 7000044 | The scene asked for snapshots faster than its disks wrote them, so all its hosts really were slow. | Only if such a scene refuses requests or slips with no fault at all is it told again with its checkpoints four of the disk's bulk jobs apart, and must then pass. A first version did that without the trial, and a reviewer found it weaker, since it eased 7% of the scenes. |

The stories are their own tests: `sim.passing-queue-on-a-slow-disk` and `sim.one-slow-host-on-a-slow-disk` keep the two seeds whose scenes were wrong. Both stories have since been put back as they were: [`passing-queue`](five-checks-made-strict-again.md) and [`one-slow-host`](a-review-of-what-the-tests-lost.md).

Seed 20035008 showed a mistake in the audit. A gateway's decision died with it, the next parked that batch, and the audit compared indexes of two epochs to conclude that the decision had stood. `Audit.LetsOnlyALaterGatewayPark*` has that.

`passing-queue` also failed on seed 5083, which was [the system's fault](a-draining-queue-was-refused.md).
The script's other three seeds are bugs in the system: a standby that strands a guest, a key behind large bodies, and a standby that is starved once it is called.
