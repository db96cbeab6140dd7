# Who vouches for etcd, and when a withdrawal is done

Two kinds of bug had one shape: a node spoke for a state that it could not see. A gateway [refused a paid repeat for good](bugs/an-old-etcd-says-404-to-a-paid-repeat.md) by an old copy of etcd. And commands said that a credential was withdrawn once etcd had the change, though [the gateway that enforces it had not](bugs/withdrawn-token-pays-at-a-cut-off-gateway.md).

## A final refusal

Nothing in a copy of etcd shows that it is old. Only the archivers' register does, and only a leader reads that. All of these options were judged by reading, and only the last was built.

| option | why not |
| --- | --- |
| Trust etcd once a leader has accepted the gateway's link | The leader may not have read the register, and its corrections may not have reached the gateway. |
| A flag in the leader's pulse | The old copy has the flag too, so a gateway must wait for a new pulse and then list again. Each start would answer 503 for about 0.6 s after the gateway is ready. |
| The gateway asks the archivers itself | That needs no controller, but it says only whether etcd is old, and not whether it has been corrected. It would repeat the leader's rules for majorities. |
| The leader adds its word to each echo | A gateway of 0.3.0 closes a link on a message that it does not know, so the leader would have to know each one's release. |
| **The gateway asks, and the leader names a revision** | |

The gateway asks each leader that accepts it, and is ready only once it has an answer, even if that is "not yet". So under a settled leader a new gateway refuses as soon as it is ready. A leader of 0.3.0 is not asked, and is believed as before.

How long does the word last? If it lapsed whenever etcd was away, a cluster with no controller would answer every wrong token with 503 after one hiccup. If it lasted for good, a gateway that was cut off through both a change and a restore would believe the old copy. So it lapses after a gap only if the pulse has changed meanwhile.

One case is left. The copy is of the very pulse that the gateway last saw, and both the change and the restore fall within its gap. That cannot be told from a cluster whose controllers are down.

## A withdrawal

| credential | who enforces it | it is done when |
| --- | --- | --- |
| A callers' token | The guest's gateway, and a former one until the hosts have heard of its successor | The gateway reports the new settings and has the log, or every gateway has the change. |
| A tenant's token | The leader, and a former one that has not heard of its successor | It is stored. A leader refuses tenants while etcd does not confirm it and some controller has been silent for 0.4 s. |
| A node's certificate | Every other node | Each has said so on its admin port, or refuses connections, which shows that it is not running. |

A node that has fallen silent counts as lacking the change, since one that is cut off looks the same. At first every gateway that was down counted, and then no token could be changed after the only gateway had been killed. Now one that closed its link while it was being heard, and has not dialled again, is taken to have ended. A firewall that resets its connections to both etcd and the leader makes a live gateway look so. That is still open: see `CallersTokens.OpenBug*`.

To fence a silent gateway would put a token in force at once, but would stop a guest that has no other gateway. So the command names the gateway and fails.

`tercet revoke` asks the nodes itself, as `tercet rotate` does. The leader cannot: archivers have no link to it, and a leader that revokes itself stops.

## A stalled watch

The first fix made the probe of a watch's member a linearizable read. It was dropped before it ran: when all members share a disk that stalls for 2 s, every watch of every node would break, and all would list again just then. So the probe compares the members' revisions, and breaks a watch only if its member is a whole round behind another.
