# A hot standby killed the gateways

Script: `hot-standby-kills-gateways`. Found by: the audit of commit 9f02c04a.

**How it showed.** A noisy neighbour heated the host of a busy guest's standby. Every gateway then died in turn, and died again after each restart.

**Cause.** The controller relieves a hot host by adding a learner for the seat of its busiest guest. It did not ask whether that replica was a seat, and so wrote a learner that replaced the standby.
The gateway looked for that seat and threw. Its guests, with the bad record, were then given to the next gateway.

**Mend.** A hot host gives up only a seat. And no node takes a guest's record on trust any more (`cluster/membership/record_checks.h`):

| the record has | gateways and hosts | the leader |
| --- | --- | --- |
| a learner or standby that makes no sense | serve the guest without it | takes it out of etcd when it is elected, so an etcd that commit 9f02c04a has poisoned heals |
| seats or settings that make no sense | log it, and go on with the last sound record | logs it, and leaves that guest alone |

**Tests.** `Heat.AHotHostWhoseBusiestReplicaIsAStandbyHasNoSeatToGiveUp`, `UnsoundRecords.*`, and the simulator's story `hot-host`, of which 14 seeds in 20 failed before.

**Cost.** A host that is hot because of a standby stays hot. It is warm too, so it is chosen last.
