# Under an old etcd, an upgrade took a guest back to an older format

Script: `old-etcd-lowers-a-guests-format`. Found by: a tester of the mend for repeats across a change of the callers' token.

**How it showed.** etcd was put back from a copy that was older than a rolling upgrade, and that listed a host which had since been retired. The guest's next upgrade gave it format 2, and repeats of its confirmed payments got 422.

**Cause.** The retired host held the cluster's format down, though the guests' logs had long been of format 3.

**Mended.** Gateways report the format of each guest's log, and the cluster takes the newest of those at once. An upgrade never has an older format than its guest's log.

**Test.** `LaterFormat.IsTakenFromAGuestsLogThoughEtcdListsAnOldHost` in `unit.controller`. **Cost.** None: a node that does not know that format could not have read those logs.
