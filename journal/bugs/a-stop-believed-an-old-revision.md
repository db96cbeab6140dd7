# A stop believed a revision of a former etcd

Found by: a tester of the operator's tools, by reading [the mend of stops](stopped-guest-confirms-payments.md). It has no script, and was shown only on the simulator's fakes.

**How it showed.** etcd was replaced by an older copy. A gateway and two hosts were cut off before the gateway had noticed. A stop of their guest then succeeded, though the guest could still confirm payments.

**The cause.** A stop waits until the gateway's heartbeat gives the revision of the fence, or a later one. The gateway's last heartbeat gave a high revision of the etcd that was gone.

**The mend.** A node's revision counts only if it has changed since the stop began.

**The test.** `AStop.IsNotSatisfiedByRevisionsOfAnEtcd*` in `unit.controller`. **The cost.** None.
