# Larger transactions

Tests: `grpc_messages_test.cpp`, the largest transactions in `etcd_store_test.cpp`, `Zones.RepairsThatWaitForASlowEtcdShareLargeTransactions`, and `Repairs.HeartbeatsThatOnlyWaitedForTheLeaderDoNotCloseTheWindow`.

## The problem

[A lost zone](a-lost-zone-at-full-size.md) of 2,000 guests on 600 hosts took 10 s to repair, where the aim is 5. That entry inferred that repairs wait for their commits. So we logged each commit: its writes, its time, and the steps behind it.

The zone is 27,000 writes. Every transaction was full at 127, and took 45 to 150 ms, with 500 to 2,000 steps behind it. The leader's thread was busy too, but a third of that was ticks and heartbeats, which cost the same however slow the repair is.

## What etcd takes for a transaction

These are of one member of etcd 3.4.23 on a shared machine, with values of 800 bytes, no TLS and no watch.

| writes | through the JSON gateway: CPU, least time, ms | as gRPC |
| --- | --- | --- |
| 127 | 17, 13 | 4.8, 2.7 |
| 508, in nested transactions of 64 | 67, 61 | 11, 7.8 |

The gateway seems to read the text again at each level of its JSON, and it does so on one core before etcd begins. Each watch also costs etcd about 30 µs for each event, though on other cores.

## The changes, and what each gained

Each cell is one run, in which the zone had both leaders and fell silent. The figure is the time from the loss until the last seat was replaced. Each row includes those above it.

| | one machine of 32 cores | 74 machines |
| --- | --- | --- |
| Before | 20.5 s | 21.4 s |
| Up to 511 writes in a transaction | 13.8 s | |
| Those of over 128 writes go as gRPC | 9.9 s | 7.8 s |
| The leader's own lag does not close the window, and [no waiting record is written again](bugs/a-waiting-record-was-written-again.md) | | 6.9 s, on 74 others |

- **The one machine** lost 123, 75 and 55 CPU-seconds to its hypervisor in the three runs, so that column overstates the gains. At their best, both sizes of JSON transaction committed 3,400 writes a second. So the larger size may have gained nothing by itself.
- **The 74 machines** had 30 for hosts, 33 gateways and three archivers. Each guest took one request a second, and 200 were stopped and started a minute. In the second run the leader's machine lost 2.5 of its 8 cores. The cut took about a second to reach all machines, and times count from its start.
- **The first figure is twice the earlier run's 10 s.** That run had no churn. And here commits fell over 2 s behind, which set off the bug of the waiting records.

**Larger transactions.** etcd takes 128 operations by default, and operators may bring their own etcd. But an operation can be a transaction, so eight of 64 writes make one revision. The chain still has one transaction in flight, with the same condition.

**gRPC** is used only for those. The pulse and every command go as before, by the path that the tests of etcd's failures cover. After a failure the next large transaction goes as JSON, since an endpoint may serve nothing else.

**The window.** With quick commits, the repairs under way fell from 450 to 76 at 2.5 s, and then rose by 70 a second, while transactions were a tenth full. The window had closed because most gateways' heartbeats seemed 50 ms late. We took that for the new leader's own lag in reading them, and now subtract that. The window then stayed at 400.
The window is there for a shortage of CPU, so we checked that case. With 600 guests on 180 hosts and three cores, all served again after 15.2 s, against 15.8, and no guest changed its gateway needlessly. Twelve seeds of `zone-lost-with-little-cpu` pass.

## Options that were not built

| option | why not |
| --- | --- |
| Several transactions in flight | etcd keeps no order between two calls. One that overtook the other would fail its condition and be sent again. It would also hide the gateway's work, and not remove it. |
| Records that leave out their defaults | By our estimate it saves a third of the bytes, where gRPC saves seven eighths of the time. |
| Watches and listings over gRPC | They are not in the chain. They are probably most of etcd's remaining work. |

## What stands in the way

**The aim of 5 s is still missed, by 1.9 s, even with a light load.** In the last run, the new leader was elected after 0.7 s, and began the first repair 0.6 s later. From then on it replaced about 500 seats a second.

- **The leader's thread** was about 90% busy in a run with idle guests, and took 5.7 CPU-seconds. To end at 5 s it has 3.7. Its profile is flat: sending takes 13%, choosing hosts 10%, writing records 10%, and looking up nodes' health 8%.
- **The chain** was full again, with 510 writes in 65 to 110 ms. That includes the wait for the leader to read each answer, so the two limits cannot be told apart here.

So a repair must become fewer than 11 writes and two decisions, or the guests must be shared among several threads. A fourth replica in a fourth zone takes the repair off the path altogether.
