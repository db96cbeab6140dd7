# A former etcd's revisions passed for the present one's

Script: `gateway-of-a-former-etcd-looks-well` and `stop-believes-a-first-heartbeat`

Found by: a tester.

**How it showed.** etcd was put back from a copy while a gateway could not reach it. That gateway counted as up and kept its guests, which served nothing. And if its first heartbeat came during a stop, the stop succeeded while the guest went on confirming payments.

**The cause.** The gateway's heartbeats gave a revision of the former etcd, which was above all of the present one's. [An earlier mend](a-stop-believed-an-old-revision.md) covered only a stop, and only a node that had been heard before it.

**The mend.** A commit gets a higher revision than any that a node had reported before it was sent. If it does not, that node's revision counts for nothing until it changes, so the node has lost track of etcd. A stop believes a node that it has only just heard once a commit has shown that.

**The test.** `AnOlderEtcd.*`. In the earlier mend's test, the nodes that are not the guest's now start again as real ones do, since otherwise no node at all would follow etcd.

**The cost.** The leader looks at each node after each commit. A stop just after a controller has started can take 0.25 s longer.
