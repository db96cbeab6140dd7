# A record that could not be read passed for a deletion

Script: `unreadable.py`

Found by: a tester. Commit 9f02c04a has it too.

**How it showed.** A guest's record in etcd had a field of the wrong type for 2 s, and was then put right. The guest answered 503 for at least a minute more, while the status said `serving`. Only a restart of the gateways cured it. Nothing was lost.

**The cause.** Reading gave nothing both for a deleted record and for one that could not be parsed. So the gateway let the guest go, and did not get it going again under the same assignment. A host likewise dropped a replica whose config it could not parse.

**The mend.** Gateways and hosts log such a record and go on with the last sound one, as they do with [one that makes no sense](a-hot-standby-killed-the-gateways.md). The guest then serves throughout.

**The test.** `UnsoundRecords.OneThatCannotBeReadIsNotTakenForADeletion`.

**What is left.** A node that starts while the record is damaged has no sound one to go on with. A controller that is elected then [forgets the guest](a-new-leader-forgets-an-unreadable-guest.md), which goes on serving.
