# A move that never came stopped its guest

Script: `move-without-etcd-stops-the-guest`

Found by: the audit of commit 9f02c04a

**How it showed.** etcd stalled, and a planned move began before the leader had noticed. The guest answered 503, "the guest is moving", until etcd was back. The rebalancer can begin such a move by itself.

**The cause.** A gateway holds a guest's requests back before a move, and only the guest's next epoch ended that. An epoch needs etcd, a leader, and a gateway to move to.

**The mend.** After 1.5 s the gateway serves the guest on, and stops telling the controller that it is drained. That is before any request that waited would be refused. A gateway that is stopping does not resume.
In the script 84 of 84 requests are now served.

**The tests.** `Failover.AMoveThatEtcdDoesNotCommitIsGivenUpBeforeAnyRequestIsRefused`, and `test_a_guest_serves_on_if_etcd_does_not_commit_its_move` on real processes.

**The cost.** A move that is committed later than that finds the guest serving. It is then like a change of gateway that was not planned: requests that are sealed and not yet answered get 504. Before, all requests got 503 from 2 s on.
