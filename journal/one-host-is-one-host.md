# One host is one host

## The problem

Every machine had the same kind of certificate, etcd took it, and each held the operator's token. So whoever broke out of the interpreter on one host could read every guest's
secrets, rewrite placement, and speak for any node. [What a host may do](../docs/access.md#what-a-host-may-do) describes the result.

## Keeping hosts out of etcd

Three designs were weighed. Only the last was built.

| design | against it |
| --- | --- |
| etcd's own users and roles | They live in etcd, so a new, empty etcd would be open to all until somebody set them up, just when a rebuild needs it. Each placement would change a role. And a role limits keys, not values: a host could still claim a thousand slots. |
| Controllers push everything over the heartbeats' link | A host finds that etcd has gone back by comparing linearizable listings, and enrols its disk with a conditional write. All of that would need a second design, and its proof. |
| A proxy behind the `Store` interface | A host cannot start with no proxy. So gateways are proxies too, and without a gateway nothing serves anyway. |

The proxy left the host's agent, its mirror and the rebuild unchanged. It also replaced the hosts' back-off, because it makes only eight calls at a time.

One authority still serves for everything. A host's certificate just lacks the use `clientAuth`, which etcd demands and our links do not.

## What failed on the way

- **Seats learnt of a learner from etcd**, to know who may have a snapshot. The simulator's `etcd-lost` story failed in 11 of 26 seeds: seats that cannot hear etcd must still
  supply a learner. Now the gateway names the receiver, with its order to rebuild. That also spares a failover three writes.
- **Hosts moved to a new leader within 3 s**, at random, to spare it 600 handshakes during a failover. After a restore of etcd they then noticed one by one, restarted under a
  working controller, and had their seats replaced. Now the spread is 8 ms for each host, and a controller that finds etcd restored tells its hosts before it restarts.

## What it costs

`benchmarks/cluster/run machine-loss -- --rate 1200`, with both builds side by side on a machine of 32 cores at a load of about 35. The figures are the longest stall at a client in a round: least, median and most.

| | killed, 6 rounds, s | frozen, 18 rounds, s |
| --- | --- | --- |
| hosts call etcd (dcded70) | 0.84, 0.85, 0.87 | 0.81, 0.92, 1.43 |
| through the proxy | 0.84, 0.86, 1.18 | 0.79, 0.92, 1.80 |

At the scenario's own 6,000 requests/s, that machine gave no figure for either build: in most runs all replies stopped after the fault, and the cause was not found.

A new cluster of 600 hosts on the same machine was up in 31 s, the making of its credentials included. While it started, 87 times a host was briefly taken for down. With 200 idle guests,
the leader and six hosts were then killed. Their seats were replaced in 0.9 s, and no other host was taken for down.

## Believing a report of kept replicas

One host's word can suspend a guest, and must: after a restore, it may be the only one that knows of a swap. Asking two hosts to agree would have weakened that. A check against
etcd is impossible, since etcd is what has forgotten. So the controllers seal each replica config with a key that is not in etcd, and the host shows the seal.

## What a lying host did in the simulator

The intruder changes one field of a message at a time, by the message's own list of fields, and most keep their session so that the gateway looks at them.

| found | mended by |
| --- | --- |
| One seat could depose its gateway, again and again, by saying that it knew of a later epoch. | Two must say so, unless the guest has been stuck for 3 s. |
| A made-up log with a decision for the wrong batch stopped the honest hosts, in 4 of 1,000 seeds. | That holds up the one guest. |
| An entry with the index 2^64 - 1 stopped the gateway, in 1 of 1,000. | A recovery refuses it. |

Reading the code for this found two more. Hashes for entries that did not exist were kept without bound. And a learner took any snapshot that matched its supplier's own hash, so a
supplier could have made a second replica agree with its lies.

One thing is not mended. A new gateway cannot tell a seat that invents the end of the log from two that lack it: three replicas survive one liar only if entries are signed.
That would put a keyed hash of every batch on the request's way, and was not tried.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### Who may be at each end of a link

Both ends of a link check who the other is. The end that dials sends nothing before it has.

| link | the dialler must be | the listener must be |
| --- | --- | --- |
| A guest's log and outputs | a gateway | the very host that has the seat |
| A snapshot | the host that the guest's gateway has just named to the supplier | the supplier that the gateway named |
| Single pages of a snapshot, to mend it | a seat of that guest, by the listener's replica config | the seat that a gateway last named |
| A module | a controller, an archiver, a host that shows that it knows the guest's seed, a seat, or a host that the leader has named | a host, or a controller |
| Heartbeats and reports | the node that it says it is, in that role | a controller |
| Calls to etcd | the host that it says it is | a controller or a gateway |
| Requests that are passed on | a gateway | a gateway |

So an output's copy counts for the seat whose certificate it came under, and one host is never two copies.
Nor can it make a second by supplying a made-up state: a replica that was rebuilt counts only if its snapshot has a hash that two replicas agreed on.

### A host's rights in etcd

A host's certificate is not valid for a TLS client, so etcd itself refuses it. The host sends its calls to a *proxy*, which makes those that are allowed.
Every controller is one, on its `--listen` port. A host starts with the addresses in `--join`, learns the other controllers from etcd, and uses the leader when there is one.
A gateway with `--proxy` is one too. List those last in `--join`, and a host can restart and serve while no controller runs.

| a host may | only |
| --- | --- |
| Follow | Its own replica configs, the list of controllers, and the nodes that are revoked. |
| Read | Its own record, whether a rebuild is under way, and whether etcd has ever listed a guest. |
| Read a module or a backup | If one of its replica configs names it, or the leader has asked it to stand by for a guest with that module. |
| Write | Its own record, its report of kept replicas, and its disk id once. |
| Delete | Its own tombstones. |

The proxy logs a refusal, once a second at most for each host. A host gets 100 reads and 10 writes a second, beside the chunks of modules in format 3.
A proxy makes eight calls at a time, with hosts taking turns, and keeps one watch of etcd for all of them.
