# A drain ended before etcd had its swap

Script: `drain-ends-before-its-swap-is-committed`

Found by: a tester.

**How it showed.** etcd stalled during a drain. The command said that the host could be stopped, and when it was, the guest served nothing until etcd was back.

**The cause.** The command read the leader's memory, which is ahead of etcd and so of the gateways.

**The mend.** Once the host looks empty, the command repeats its order, which is answered only when all earlier decisions are committed, and looks again. Such a repeat changes nothing, and is not in the history.

**The test.** `test_a_drain_is_not_over_until_etcd_has_committed_its_swap`.

**The cost.** A drain takes 0.1 s longer.
