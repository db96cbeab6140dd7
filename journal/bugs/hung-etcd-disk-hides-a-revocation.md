# A hung disk of etcd hid a revocation

Script: `hung-etcd-disk-hides-a-revocation`

Found by: a model that tested 0.3.0 on real processes.

**How it showed.** The disk of one member of etcd in three hung. `tercet revoke` said "Revoked g2", and g2 took 39 payments in the next 20 s.

**Cause.** A member counted as sound if its status named a leader. It answers that from memory, so its watches stayed open and silent. Nothing refreshed a node's list of revocations, and the command waited for no node.

**Fix.** A watch breaks if its member has not reached the revision that another member had a round earlier. `tercet revoke` asks every node until the revocation is in force there, and fails with the names of those that lack it. A node that is asked and lacks it reads the list again, which also covers a watch whose own connection is dead. See [the design](../who-vouches-for-etcd.md#a-stalled-watch).

**Tests.** `SilentWatches` among the unit tests of etcd, and `test_it_names_a_node_that_is_cut_off_from_etcd_and_none_that_has_ended`.

**Cost.** Every 2 s, each node but a host asks every member for its status, and not only one. `tercet revoke` must reach the nodes' admin ports, and fails after 15 s while another node's machine is silent. Nodes of 0.3.0 cannot be asked, and are believed.
