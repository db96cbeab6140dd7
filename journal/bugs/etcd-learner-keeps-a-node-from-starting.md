# An etcd learner kept a node from starting

Script: `etcd-learner-keeps-a-node-from-starting`

Found by: a model's outside check of release 0.3.0.

**How it showed.** With a stand-in for a learner of etcd 3.6 in `--etcd`, 3 of 10 gateways joined. No real 3.6 was run.

**Cause.** Such a learner refuses with 400, which was taken for the request's fault. So every retry went to the same member.

**Fix.** The next member is used after any failure.

**Test.** `TheNextMemberIsAskedAfterA400Too`

**Cost.** A request that really is at fault moves its node to another member.
