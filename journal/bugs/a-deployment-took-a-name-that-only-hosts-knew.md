# A deployment took a name that only hosts knew

K9

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** With etcd and the controllers' disks lost, `deploy shop` served an empty ledger in place of the one on the hosts.

**Cause.** A host that was turned away exited without a word, so the new etcd passed for a new cluster's.

**Mend.** It first reports its sealed replicas, as it does under an old etcd. The leader then refuses deployments until a rebuild. If no such host has started, nothing can show it.

**Test.** `cluster.witnesses`

**Cost.** Such a host exits only once a leader has heard it.
