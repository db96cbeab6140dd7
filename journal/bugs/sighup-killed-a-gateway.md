# SIGHUP killed a gateway with no handover

Found by: a model's outside check of release 0.3.0.

**How it showed.** It was found by reading. SIGHUP ended a node at once, and systemd counts that as a clean exit, so it would not restart the node.

**Cause.** Nodes handled only SIGTERM and SIGINT.

**Fix.** A node logs SIGHUP, and goes on. Whoever sends it means a reload, and nodes take up their files by themselves.

**Test.** `test_sighup_stops_no_node`

**Cost.** A node that was started in a terminal outlives that terminal.
