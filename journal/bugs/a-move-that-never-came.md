# A move that never came stopped its guest

Script: `move-without-etcd-stops-the-guest`

Found by: the audit of commit 9f02c04a

**How it showed.** etcd stalled, and a planned move began before the leader had noticed. The guest answered 503, "the guest is moving", until etcd was back. The rebalancer can begin such a move by itself.

**The cause.** A gateway holds a guest's requests back before a move, and only the guest's next epoch ended that. An epoch needs etcd, a leader, and a gateway to move to.

**The mend.** After 1.5 s the gateway serves the guest on, and stops telling the controller that it is drained. That is before any request that waited would be refused. A gateway that is stopping does not resume.
In the script 84 of 84 requests are now served.

**The tests.** `Failover.AMoveThatEtcdDoesNotCommitIsGivenUpBeforeAnyRequestIsRefused`, and `test_a_guest_serves_on_if_etcd_does_not_commit_its_move` on real processes.

**What that broke.** A move that was committed later found the guest serving, and the requests that were under way got 504. No order of writes helps, since any last write can be the slow one. So the move now takes effect a little after its commit.
The old gateway drains the guest again and says `LetGo`, through the leader. The new one waits for that, or 0.8 s. And a running replica refuses the old epoch only when the new gateway calls, or after a second. All three are as safe as a watch of etcd that is slow.
The tests are `test_a_move_that_etcd_commits_late_fails_no_request`, `Failover.AMoveThatComesAfterTheGuestHasServedOnWaitsUntilItIsDrainedAgain` and `Handovers.LetTheOldGatewayFinishAfterTheHostsHaveHeardOfThem`.

**The cost.** A message and a field, in format 3. Each planned move takes a round trip to the leader more, or 0.8 s if the old gateway or the leader is lost just then.
