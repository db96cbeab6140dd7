# Placement and repair, in detail

[The manual](../docs/placement.md) says what an operator sees, and the limits. This entry keeps each rule's exact thresholds and its reason, and the measurements that the rules were chosen by.
`src/controller/policy/timings.h` has the present durations.

## The rule

- Any two guests share at most one host, at every instant. A replica under construction counts, and so do [a standby and a reserve](../docs/placement.md#four-replicas).
- A guest's three seats are on three machines, if the cluster's hosts are on three or more. Hosts that are down
  count as part of the cluster until `tercet forget` removes them. When a cluster grows to three machines, seats move
  by themselves.
- A guest's seats are in three zones, if three are present.
- A host takes no more replicas than its `--slots`. If it was given `--memory-mib` or `--mips`, its replicas
  add up to no more than that. Below is how memory is counted.

Within the rule, hosts are chosen that keep tenants apart, and of those the emptiest: by the fullest of their budgets, plus their guests' measured requests
a second. For a tenant's new guest, the lot decides between hosts that differ by up to two replicas, or only between equals once no host has over two free slots.
Those [draws are rationed](../docs/quotas.md#budgets-for-timing). A warm host comes after the others. A host that was accused in the last minute is chosen last. If no hosts will do, up to three other replicas are
moved to make room, with no pause. If that fails too, the start is refused with the limit that it hit:

```
cannot place shop: it needs 3 hosts with a free slot, and has 1: add hosts or slots, or stop a guest
```

### How many guests fit

*n* hosts hold at most *n* × slots / 3 guests, and at most *n*(*n* − 1) / 6, since each guest uses up three pairs of hosts.
In a small cluster the pairs run out first: 9 hosts hold 12 guests, and 21 hold 70.

### Spare room

A full cluster cannot replace anything. Spare room is counted in the machines and zones that could be lost, one after another, with every guest served again.
`tercet status`, the alerts, `tercet plan` and admission use the same count. Placement [refuses a tenant](../docs/quotas.md) that would take the room for one host, machine or zone, but never the operator.

| in the status, and as a metric after `tercet_` | |
| --- | --- |
| `spare_machines` | Machines that can be lost, the largest first. Three must be left. |
| `spare_zones` | Zones that can be lost. Two must be left, with three machines between them. |
| `guests_without_spare` | Guests that the loss of the wrong host would leave paused, or of the wrong machine if there are over three. |

The other hosts must have slots and budgets for the lost replicas, at their mean size, and for an eighth more, up to 16. A cluster of up to 63 hosts runs out of pairs first, so there each loss is also tried on paper.
With 9 hosts, any host can be lost while there are at most 8 guests. For 2,000 guests on 600 hosts, a machine of six takes 11 slots a host, and one of three zones takes 16.

### Zones

A zone is a set of machines that may be lost together. A node's certificate names it: `tercet credentials --zone NAME`, for the nodes of that command. `tercet up --zones 3` deals its machines out in turn.
A host with no zone shares one with no other. To give a running cluster zones, issue its credentials again and restart its nodes, a machine at a time. Put a controller, a member of etcd and some gateways in each zone.

| | |
| --- | --- |
| A new guest | Has one seat in each of three zones, or is refused. With only two it uses both. A zone is *away*, and does not count, while most of its hosts are down or draining. |
| A seat that is down, slow or drained | Goes to a zone that its guest does not use, if a sound host there has room. Otherwise two seats share a zone. |
| Any other move | Never leaves a guest in fewer zones. |
| Two seats in one zone | One moves as soon as a third zone has room, with no pause. The cluster makes at most five such moves a second. |
| A fourth seat | Shares a zone with another unless there is a fourth zone. The two [count as one](../docs/placement.md#four-replicas). |

## Keeping tenants apart

One slow host cannot move a median, but two can. The rule above stops one guest from reaching two hosts of another, but not two guests of one tenant.
So there are three more rules. Unlike the first, they **yield** when no host would do otherwise: no start is refused for them, and no replacement waits.

| rule | in a guest's `yields`, in `tercet status --json` | `rule` in `tercet_placement_yields` |
| --- | --- | --- |
| A tenant's guests do not meet on a host. One could slow a host of the other, whose clock would then follow the neighbours on a second host. | `meets_own_on`: the hosts | `meets-own` |
| A tenant's guests together touch at most one host of anybody else's guest. A guest for which this does not hold is *covered*. | `covered_by`: the tenants | `covered` |
| Guests of two tenants do not share both a host and a gateway. | `shares_gateway_on`: the hosts | `shares-gateway` |

Only the operator sees these. `tercet status` names the first few guests:

```
Placement has yielded for 1 guest with another tenant on two hosts: shop (tenant bob).
```

- The operator's own guests, which have no tenant, are protected like any other. Nobody is protected from them, and they may meet each other.
- A learner counts like a seat, but not together with the seat that it replaces. A vacated seat does not count.
- A host's health comes first, and so do a small cluster's capacity and its spare hosts. On 7 hosts, for instance, any two guests meet, because only then do seven fit.
- In a cluster of up to 63 hosts where every choice yields, a tenant's new guest may draw one that covers up to five guests more than the best.
- Where something must yield, it is the gateway rule first. A meeting counts as 36 covered guests. The least is sought only among the emptier half of the hosts.

**Putting it right.** The controller looks through 600 hosts in about two seconds for a seat that breaks one of the first two rules and could go where it breaks neither.
It moves one such seat at a time, by an ordinary swap. It leaves alone a seat on a host that has a guest which was placed with `--on` and has not moved since.
It takes no host that was accused in the last minute, and no guest's last spare host. In a cluster of up to 63 hosts it moves only guests that a replacement, or a change in the
cluster's hosts, has taken off the [blueprint](placement-in-small-clusters.md). No guest changes gateway for these rules, since it would feel that.

**How large a cluster it takes.** With 2,000 guests on 600 hosts, a tenant can have 25, and there must be a free slot for each host.
The gateway rule takes at least as many gateways as there are tenants on one host, and in practice more than twice that. Of those 2,000 guests, with 100 tenants,
`tercet plan --gateways` finds that it yields for all with 4 gateways, for 1,512 with 10, for 340 with 16, for 12 with 20, and for none with 24.

| `tercet plan`, 2,000 guests on 600 hosts, 200 starts a minute | starts that yielded | replacements that yielded | guests covered |
| --- | --- | --- | --- |
| 100 tenants, 11 or 12 slots, for a day, with 6 failures an hour | 0 of 290,289 | 0 of about 1,280 | never any |
| 100 tenants, 12 slots, for an hour, with 600 failures | 0 | 3 of 6,411 | at most 1, for 1 s |
| the same with 11 slots | 0 | 30 of 6,418 | at most 2, for 2 s |
| 100 tenants, 11 slots, 30 hosts lost at once | 0 | 2 of 295 | at most 2, for 2 s |
| 100 tenants of random sizes, 20 on average | 99 of 13,914 | | at most 7, for 4 s |
| 80 tenants of 25 | 0 | | never any |
| 66 tenants of 30 or so | 8% | | 3 on average |
| 50 tenants of 40 | half | | 546 on average |
| 100 tenants, 10 slots, so that none is free | most | | 1,053 on average, and 63 meet |

The last five rows are for an hour, and but for the very last they have 12 slots. A choice takes about 0.1 ms at p99. [The journal](keeping-tenants-apart.md) has the arithmetic.

## `tercet plan`

It runs the real placement code on paper. Separate code checks the rule after every step.

```
$ tercet plan --hosts 600 --slots 11 --guests 2000 --duration 24h --lose 30
guests      2000 wanted, 2000 placed from empty, then at least 2000 and 2000.0 on average
slots       90.9% in use
starts      289902 made, 0 refused, 0 replicas moved to make room
failures    30 hosts, 300 replicas replaced in at most 3 waves, 0 guests left paused
spare room  at the end, 100% of the hosts could be lost, one at a time, with no guest left paused
decisions   p50 2.1 us, p99 5.6 us, longest 2559 us
the rule    held after each of 290502 steps
```

In each second some guests stop, 200 a minute on average, and then as many start as are wanted. `--tenants`, `--gateways`, `--failures-per-hour`,
`--machines`, `--zones`, `--lose-machines`, `--lose-zones` and the budgets are in `--help`.

| `tercet plan --duration 24h` with | from empty | fewest guests | left paused | decision p99 |
| --- | --- | --- | --- | --- |
| `--hosts 600 --slots 10` | 2,000 | 2,000 | | 0.05 ms |
| `--hosts 600 --slots 11 --lose 30` | 2,000 | 2,000 | 0 | 0.006 ms |
| `--hosts 600 --slots 11 --machines 20 --failures-per-hour 120` | 2,000 | 2,000 | 0 | 0.008 ms |
| `--hosts 21 --slots 10 --guests 70` | 70 | 70 | | 0.07 ms |
| `--hosts 10000 --slots 10 --guests 33333` | 33,333 | 33,333 | | 0.005 ms |

The times were taken on a busy machine.

## When a seat is replaced

The gateway reports on each seat. The controller adds a **learner**, the gateway builds it, and the controller swaps the
two when the gateway asks. A guest that has [a standby](../docs/placement.md#four-replicas) gets that as its learner. One bad seat of four is [retired](../docs/placement.md#four-replicas) instead.

| the seat is | a learner is added |
| --- | --- |
| down | at once, for all of the host's guests in parallel |
| slow or catching up, and the controller has not heard its host for 0.75 s | at once too; in a storm, later. A machine that vanishes closes no link |
| catching up | never: its gateway is rebuilding it in place, and sees it advance |
| stalled | at once |
| slow | after 50 ms more; or 1 s, if two seats are slow, or its gateway alone finds three machines slow. At most 10 a second after a burst of 16, and once a second for one guest. Not if all three seats are slow |
| on a host whose disk hangs | 1.5 s after the host has said so; or 250 ms, if two seats' disks hang or the guest is paused. Not if all three hang |
| on a draining host | at the same rate as for slow ones |
| late: it [often missed a deadline that its peers met](../docs/schedule.md), or it alone has lost its place three times within two minutes | if its tenant has [a draw](../docs/quotas.md#budgets-for-timing) left, and a host has room. The guest sees nothing of it. `tercet status` shows `h2(late)` |

**One short stall is no reason to change hosts.** A seat is slow once it is 150 ms behind, which one lost packet does. Its learner is built at once, but the gateway asks for the swap only when the seat is 1.6 s behind, or has been slow
for 3 s. Stalls in close succession add up. If the seat keeps up again before that, or was down and is back before its learner is ready, the learner is given up 1.5 s later, or at once if the gateway that reported the seat has since been replaced. [The journal](short-stalls-and-late-seats.md) says why.
The gateway does not wait for that if a guest of 16 MiB or more has a slow seat on the same host, and no host for its own learner: it may need the same one.
An idle seat has no lag, so its guest seals an empty entry when the host has left a ping unanswered for half a second.

A host measures its own speed when it starts, and warns in its log if it is too slow for the default clock.

If another seat fails while the one that a learner was meant for works, the learner replaces the failed one, even if it was ready to swap.
A learner goes to another machine than the seat that it replaces, if one has room: the trouble may be the whole machine's. Machines that are building fewer learners come first, so that an empty one is not sent them all.
A learner is kept for as long as it advances. One that is down, or that its gateway [finds stalled](../docs/protocol.md), is replaced in its turn,
and its machine is chosen last for a minute. If the next host has already failed for that guest, a learner whose host is heard is kept for 2 s, doubled for each that was given up. A seat of a guest that is starting is given to another host in the same way. If no host can take the seat, `tercet status` says
why, and the guest resumes by itself when one can.

**A vacated seat.** In a small cluster, every host with room may share a guest with the dead one. The dead seat is then
cut off in the same transaction that adds the learner: the gateway is no longer told its address, and status no
longer lists it. It keeps its disk until the swap, and is restored if a recovery needs it first. A seat that still votes is never
vacated, so a slow or draining host in such a cluster keeps its replicas until a host is added.

## The queue of repairs

Every forced change of gateway, and every new replica for a seat, takes its turn in one queue. So with little CPU a large loss is repaired more slowly, and does not grow. `tercet status` says of a guest that it waits.

| first | |
| --- | --- |
| 1 | Guests that have no gateway, the busiest first |
| 2 | Seats whose host the controller has lost too |
| 3 | Other seats that pause a guest. One tenant's take at most half of the places. |
| 4 | Seats that are slow, late or drained. They wait while half of the places are taken. |

At first 16 repairs are under way at once. Within a quarter of a second that grows to 96, which is about one machine's worth. It falls back towards 16 while most gateways' heartbeats are 50 ms late.
A repair gives up its place after 5 s if a later one has succeeded, and after 30 s in any case. A guest that has a standby does not wait for a seat.

The queue is *congested* while guests of the first two rows wait, or over half of its places are taken. That is a storm, and beside that:

- A learner whose host is heard is kept for 8 s, and each next one of the same guest for twice as long, up to 32 s.
- A gateway that is silent on a machine that is heard has 5 s, and none is newly taken for cut off.

`benchmarks/fleet/repair` measures the loss of machines or of a zone, and a cold start, with nodes as processes on one machine. With 2,000 guests on 600 hosts and 32 cores, [all served again](the-fleet-at-full-size.md) 1.1 s after a lost machine, 12 s after a lost zone, and 14 s after a cold start.

## Storms

When many nodes look slow at once, the cause is not theirs, and every cure adds load. That is a *storm*. It takes more than 2 + *n*/16 of *n* hosts, where one machine's count as one, or as many of the gateways.

- A host looks slow if a seat on it was slow or down in the last second, and that is believed: the host is *strained*, or its heartbeat is late, or the guests of two tenants say so, or the operator's own do.
  One tenant's word makes no storm: all the hosts that it alone accuses count as one, unless the cluster has no other tenant's guests.
- A gateway looks slow if it is strained, or its heartbeat is late, or it does not follow etcd.
- A node is *strained* if a heartbeat came 300 ms late, or if by its own measure it is short of CPU: a host always has a thread waiting for a core, or a gateway misses ticks for a quarter of the time.
- A node whose link has closed, or that has been silent for 2.5 s, does not count.

It is a storm too when most tenants have most of their guests on rung 2 or higher, and those are eight or more. Machines that are all equally busy show in no other way.

| | while the storm rages | if it lasts over 30 s | while it clears |
| --- | --- | --- | --- |
| a seat whose host is dead, or silent: for 1.5 s with its whole machine, or for 2.5 s alone | replaced | replaced | replaced |
| a seat for which inputs wait: it is down or stalled, or it is slow and its guest is paused | replaced | replaced | replaced |
| a seat that is slow, while its guest serves | waits | one a second in the whole cluster, for the tenants in turn | replaced |
| a late seat, or a drain | waits | the same | waits |
| a gateway whose link has closed, or whose whole machine is silent for 0.7 s | loses its guests | loses them | loses them |
| any other silent gateway | has 1.6 s, or 1.4 s if no host shares its machine | the same | has 0.7 s |
| a gateway that is behind etcd, or cannot reach strained hosts | keeps its guests | keeps them | loses them |
| new standbys | wait | chosen | chosen |
| balancing gateways, keeping tenants apart, relieving hot hosts | waits | waits | waits |

Builds must not feed the storm. So a learner then goes to a host that is not strained, if there is one. If the seat's own host is alive, and the learner's is strained or is building two already,
the build counts against its tenant's 10 replacements a second, after a burst of 16.

A storm rages on after the trouble for as long again as that lasted, up to 5 s. Then it clears for four times as long, up to 30 s. The leader logs each change. [The journal](storms.md) has the reasons.

## Busy hosts

With each heartbeat a host says how long its threads have run and waited for a core. Its *heat* is the share of its `--threads` that this takes, or the number of threads that wait if that is more, over about 20 s.

| heat | |
| --- | --- |
| from 0.6 | The host is *warm*, and is chosen after the others. Only the hottest quarter of the hosts count, so that a tenant cannot herd others' replicas by heating hosts. |
| from 0.85 | It is *hot*. If it has several guests, the one that ran longest there is moved to a host of under half that heat. The cluster makes one such move in 10 s. A guest that was placed with `--on` stays. |

The move is an ordinary swap, with no pause. It costs the guest's tenant one of the draws that it has for late seats, and is made only while the tenant has all of them. So heating a host earns no draw, and does not move a quieter neighbour.

## Whose word counts

A guest can make its own replicas slow or down on any host, by doing work that costs more real time than its clock shows. So a report of
a slow or down seat, or of a learner that failed, is only an *accusation* against that host.

- An accusation holds for the guests of the tenant that made it. The operator's own guests count as one tenant.
- It is *confirmed*, and holds for everybody, when guests of two tenants make it. The controller's own missed heartbeats hold for everybody too.
- A guest that has accused more hosts in a minute than it has seats confirms nothing, since its trouble follows it from host to host.

This goes for the hosts that placement avoids, and for the gateway that alone finds three machines slow.
Nor can one tenant use up what another's replacement needs:

| what is shared | how |
| --- | --- |
| the 10 replacements a second | Each tenant has that many on its own word. Confirmed faults have as many again, and so have drains. |
| spare slots | A seat that finds no host takes the slot of another tenant's learner, if that one is stalled, or if the seat's own fault is confirmed and the other's is not. Between two unconfirmed faults, it takes one if the other tenant has at least two learners more. |
| making room | Each tenant has one plan of moves at a time, and tenants take turns at the five searches a second. While a tenant alone accuses enough hosts for a storm, its slow seats move nobody for their first 3 s. |

Two cases remain. If a cluster's only spare slot is held by a learner that advances, another tenant's seat whose slowness is unconfirmed waits for it.
And the operator can fill the spare slots with new guests, though [a tenant cannot](../docs/quotas.md).

## Gateways

A gateway's *share* is an equal part of the guests, and an equal part of their requests, but no less than 15,000 requests/s. Each guest counts as 50 requests/s more than it takes.
A gateway's *weight* is the number of its guests, or as many guests as its requests are worth if that is more: a share of requests is worth a share of guests.

A guest goes to the gateway that has the fewest guests of other tenants on its hosts. For that it may go to any gateway within a tenth of the least weight. It may also go to
one with up to 15,000 requests/s, as long as that has under twice its share of the guests and no gateway weighs under half of its share.
Among equals it goes to the lightest gateway, or to one within a tenth of that which has more neighbours of its own tenant: guests that
share a host and a gateway share their frames. Gateways on the machines of its own seats are left out, unless they are more than half of all.
That holds too when a gateway fails or sheds load. Filling a gateway up breaks it only if no other guest can go, and replacing a seat does not keep to it.

A gateway loses its guests when its link to the controller closes and is not back within 80 ms, when it is silent for
0.7 s, or when it is behind etcd and has not advanced for 2 s, unless many nodes are behind together. One that hears no answer to six heartbeats says so, and then counts as silent since the first. If most gateways fall silent together, they have 1.4 s. It loses a single guest over *broken paths*, which take about a second to find.
A path is broken if its host leaves a ping unanswered for 0.4 s, or its round trip stays over 250 ms, while the leader gets that host's heartbeats on time. The guest moves if two of its seats are cut off so, or one is and another is dead,
or if it is paused and no host that the gateway reaches can take the seat. A learner is built behind a broken path only as a last resort. The gateway also loses a guest when it has missed two such hosts, seats or not, and the guest has waited 3 s for its start or for a third seat.
For 20 s it is then the last choice for any guest. Hosts refuse the old epoch, so a wrong guess costs time and nothing else.

When all gateways come back from an outage, none is given more than twice its share, or 32 guests, in the first 5 s. That holds back only guests that had been
without a gateway for over 2 s when the first came, or whose gateway this controller has never heard. Any other guest fails over at once, also to a gateway that has only just started.

[One rule](sharing-guests-by-load.md) shares guests at all times: a gateway that gets far from its share is brought to it, from 5 s later, by 20 moves a second.

| a gateway that | is corrected by moving |
| --- | --- |
| weighs under half of its share, because it is new, or back, or its guests have stopped | guests from the heaviest gateways that have at least two guests more |
| has over 30,000 requests/s, and a fifth more than its share | those of its guests that have at least half of its mean load, to the idlest gateways |

Guests that would share a host with no other tenant's on the new gateway go first, then those that relieve the old one most, and among equals the lot decides.
A guest that does not serve is passed over, and none moves in a storm. A correction ends when, for 5 s, it has had nothing to do or the gateway has been within a twentieth of its share.
A gateway that has lost a guest because it could not reach its hosts is sent no guests by this rule until it has restarted, the leader has changed, or those hosts answer it again. From 20 s on, the leader has it ping them every second.

**A starved gateway** misses ticks, and each miss can cost its guests a slip. A gateway counts the times that it wakes 8 ms late or more. It is *starved* if that happened in over 15% of the last minute's half-seconds,
while at least half of the gateways are under 5%. For ten minutes, or until it restarts or most of the others are over 15% too, it is then given no guests unless there is no other gateway. For as long as it still misses ticks it gives up one guest a second,
the busiest first. At most a quarter of the gateways count as starved, and a dedicated one never does.

A move to even out loads is a [slip](../docs/schedule.md), and other tenants' loads and starts can cause it. So **a guest is moved at most once in 10 minutes**, except to a gateway
that has come since, or by a new leader. That bounds what moves can tell it at about 0.04 bit/s. A neighbour's flood does not by itself move a quiet guest.

A guest whose gateway the operator chose, with `deploy --gateway` or `tercet move`, leaves it only for a failure, and goes back when that gateway has come back.

A planned move first lets the requests in flight finish, for half a second at most. New ones wait meanwhile, and then follow
the guest. That happens for `tercet move`, for the rule above, and when a gateway is stopped with SIGTERM.
If the move is not committed within 1.5 s, as when etcd is away, a gateway that is not stopping serves the guest on, beginning with those that waited.

## Stopping a guest

A guest serves on without etcd and the controllers, so it may not hear that it is stopped. What it confirmed meanwhile would be deleted with it. So `tercet stop` has two steps.

1. The leader *fences* the guest: it begins an epoch that no gateway owns. Nothing is deleted yet.
2. It deletes the guest, gives up its name and answers, once heartbeats show that one of these has followed etcd past the fence:

| who | why that is enough |
| --- | --- |
| its gateway, if that had recovered the guest | The recovery shut every earlier gateway out. |
| every gateway | No guest serves without one. |
| two of its three seats, or its only one, 1.2 s before | By then they refuse the old epoch, and too few are left to save an input. |

If none has within 5 s, the guest gets its gateway back, and the stop is refused with 503. The guest and all that it has confirmed are kept. A node that is forgotten counts as having heard.
A new leader knows nothing of a stop that was under way, and gives the guest a gateway. The command then asks again.

## What a replica counts for

A replica counts for what it can take when it is full, not for what it takes now. `src/common/spec/replica_memory.h` defines that, for
placement, for `tercet plan` and for the code that allocates.

| part | size | by default |
| --- | --- | --- |
| The guest's memory | `--memory-mib` | 128 MiB |
| Idempotency keys and their replies | 1 KiB for each of `--key-limit`, and at least 16 MiB | 293 MiB |
| The fingerprints of older keys | 11 bytes for each of `--key-history` | 52 MiB |
| Its files, with their tables | 1,120 KiB for each of `--data-mib` | 140 MiB |
| A checkpoint's copy of what changed in those four | as much again | 613 MiB |
| What its memory and files held before a [crash or an upgrade](../docs/upgrades.md) that may be undone | as much as those two | 268 MiB |
| The files' index | 64 KiB for each of `--data-mib` | 8 MiB |
| The keys' indexes | 64 bytes for each reply, and 9 for each fingerprint | 61 MiB |
| The translated module | measured when it is deployed | under 1 MiB in C, and [75 MiB for a large one in Go](../docs/quotas.md#large-modules) |
| Log, outputs and stacks | | 32 MiB |
| The caches of [files or keys on disk](../docs/store.md#a-ledger-larger-than-memory), which count against a budget of disk too | 288 MiB | none |

So a default guest counts for 1,597 MiB, and one with `--memory-mib 2 --data-mib 1 --key-limit 1000 --key-history 1000` for 74. With their memories and replies full, and no files or fingerprints, under 1 MB replies,
those two took at most [664 and 42 MiB](what-a-replica-takes.md). A replica that is far behind, or whose disk cannot keep up, holds more log and
more checkpoints for a while. Translating a large module also takes more for a moment. So leave some of the machine out of the budget.

### CPU

A replica counts for one core for each 832 of its `--mips`, so a default guest counts for one core on each of its hosts. That is about what [the slowest guest](../docs/instruction-clock.md)
takes if it never waits. Ordinary code that never waits takes a quarter of it, and a payments guest at 5,000 requests a second a few hundredths.

- **Cores are reserved while there are any.** A host has as many as its `--threads`: by default the machine's cores, up to 8. Placement chooses hosts with a core that is
  not yet reserved before all others. Give hosts that share a machine a part of its cores each, or each will claim them all.
- **Beyond that, hosts are overcommitted**, up to their `--slots`. `tercet_host_reserved_cores` is then above `tercet_host_cores`. Replicas that all want to run share
  the cores equally, and may fall behind their clocks.
- **To forbid overcommitting**, give each host `--mips` of 832 times its cores. A start that does not fit is then refused.
- **`tercet up` reserves nothing.** All its hosts claim the same cores, so that any machine can run a cluster for development.

## What is in etcd

Values are JSON with a `format` number, but for modules and guests' settings. Only the leading controller writes anything but a node's own records, and a host deletes its own tombstones.

| under `/tercet/` | holds | followed by |
| --- | --- | --- |
| `state/pulse` | the leader's fence and heartbeat, and the last guest id | controllers |
| `state/hosts/ID` | each host's own record | controllers |
| `state/kept/HOST`, `tenancies/HOST/kept` | the replicas that a host keeps without serving them | controllers; that host |
| `state/remembered/ID` | the lineages that a controller remembers, where they are later than etcd's | controllers |
| `state/controllers/ID` | where each controller listens | everybody |
| `state/drains/ID`, `state/tenants/NAME`, `state/quotas/NAME`, `state/shares/NAME`, `state/held/NAME`, `state/modules/HASH` | drains, tokens' hashes, quotas, tenants' free shares and draws, stopped guests' names, modules' sizes | controllers |
| `state/revoked/ID` | the nodes that are shut out | everybody |
| `state/books/BOOK`, `actions/BOOK/PAGE/NN` | [the history](../docs/access.md#who-did-what): how many entries each book has had, and those that it keeps | controllers; nobody |
| `state/rebuilding` | there for ten minutes after [`tercet rebuild`](../docs/backups.md#rebuilding-without-etcd) | a host whose disk id etcd lacks |
| `state/routes/all-listed` | there once no guest [awaits a rebuild](../docs/backups.md#rebuilding-without-etcd), so that an unknown one gets 404 | controllers, gateways |
| `state/routes/leader` | which of them leads | controllers |
| `state/routes/gateways/ID`, `state/routes/guests/NAME` | gateways; each guest's seats and epoch | controllers, gateways |
| `state/routes/specs/NAME` | each guest's settings, in binary | controllers, gateways |
| `tenancies/HOST/GUEST` | a guest's epoch and seats; or a tombstone, the word to delete its replica | that host alone |
| `tenancies/HOST/GUEST.spec` | that host's copy of the guest's settings | that host alone |
| `tenancies/HOST/vouched` | there once the host has shown a kept replica with this cluster's seal | that host alone |
| `tenancies/HOST/deed` | the disk id, which ties a host's disk to this etcd, written by the host | that host alone |
| `chunks/HASH/N` | up to format 3 only: a module, compressed, in pieces of 256 KiB | read when needed |

A tenant chooses how large its settings are, up to 24 KiB, and every failover rewrites the records of all of a gateway's guests. So the settings have keys of their own, which are written only when
they change or a host is added. A record names its settings by their checksum, and a node that hears of the record first waits for them.

A tombstone stays until its host has durably deleted the replica, however long the host is away. Those of a host that was forgotten
are swept out once an hour. Each leader's first guest id is a random distance after the last, so that a restored etcd does not use one again.

Every decision is a transaction that holds only if the pulse is as the leader last wrote it. An election rewrites the pulse,
so a deposed controller can commit nothing. A controller stands when the pulse has been still for a second, or for 0.6 s if the leader does not answer it either.

A leader is also judged by its answers. A node tells the other controllers if the leader has answered no heartbeat for 0.6 s, or each over 200 ms late for half a second. One that hears so from most gateways, or most hosts, stands at once,
unless it has itself led in the last 20 s, or the leader is only short of CPU. But for a minute after 20 nodes were lost together, a leader whose link is open has 5 s for each pulse: another would be as busy.

A leader that was frozen may have been replaced. So when it wakes it answers the management API with 503, until etcd takes a new pulse from it. If etcd is away, it
listens for a successor for one second, and then gives the status again. A leader that is cut off from etcd steps down when it hears from its successor.
One that reaches neither etcd nor its successor cannot tell that from an outage of etcd. It still gives the status, which says for how long etcd has been silent.

Every node keeps a link to every controller, so one that is elected already knows who is alive. The leader sends each record that it has committed
to the hosts and the gateway of its guest, ahead of their watches. Other gateways are sent it only if the guest's gateway or settings have changed. A call to etcd that is unanswered for 150 ms, or for twice etcd's usual time, is also made of the next member, and again while the others refuse it for want of a leader.
[Together](losing-the-worst-machine.md) these keep a guest's pause under 2 s when one machine takes a host, a gateway and both leaders with it.

The leader writes four times a second, so run etcd with auto-compaction, as `tercet up` does.
Guests' settings and seeds are secrets: keep etcd behind TLS with client certificates.

## Where modules are kept

etcd has only a module's SHA-256. The file is on the disks of its guest's hosts, as `module-HASH`, and whoever reads it checks the hash.

- The leader holds an upload in memory until the seats have fetched it. etcd lists the guest or the upgrade only once two of them have synced it, and a new guest's [key](../docs/formats.md) too. So an upgrade with a new module is refused while the leader cannot reach two of its seats.
- A replica runs a module only once its own disk has it. So the module outlives any faults that leave one seat's copy sound. A host also holds up to 256 MiB of its modules in memory, and mends a rotted file from that.
- A new replica, a backup and an archiver fetch it from the seats. If one is slow, the next is asked as well after 0.25 to 1 s. A host gives a module only to controllers, archivers, its guest's other hosts, and hosts that the leader names.
- A host deletes a module that its replicas no longer need only when the leader agrees.
- Uploads on their way to hosts may take 1.5 GiB of the leader's memory. No tenant may have more of that than it leaves free. Beyond that, it is told to try again.

If every copy is lost, as when the one disk of a guest with `--timing none` rots, deploy the same file under any other name. The guest's hosts then fetch it from that one's.

A cluster of format 3 keeps modules in etcd, 1.5 GiB at most. Once the format has risen, each leaves etcd as soon as all the seats of its guests have checked their copies.

## 600 hosts on one machine

`benchmarks/fleet/run` starts 600 hosts, 4 gateways, 2 controllers and etcd on one machine, with TLS and fsync. It sends 1,000
verified requests/s to 2,000 payments guests for ten minutes, with 200 stops and 200 starts a minute, and kills a host every 30 s.
It was built a few commits short of f0dbd2b, and ran at `nice -10` on 32 cores that other work kept busy.

| | |
| --- | --- |
| replies | 613,319 verified; none wrong, lost or doubled |
| the rule | unbroken at each of 7,243 revisions of etcd |
| starts | 2,000, none failed; to the first reply in 305 ms at p99 |
| latency | p50 7.9 ms, p99 53 ms; longest stall 566 ms |
| 2,000 idle guests | 1.10 cores: hosts 0.84, controllers 0.12, etcd 0.08, gateways 0.07 |
| an idle host with about ten of them | 27.8 MiB resident at the median, 43.8 at most; about 13 MiB is shared libraries |

| MiB | after 1 minute | 5 minutes | 10 minutes | all guests stopped |
| --- | --- | --- | --- | --- |
| hosts' memory | 16,336 | 16,592 | 16,834 | 10,184 |
| gateways' memory | 208 | 220 | 227 | 228 |
| controllers' memory | 171 | 174 | 175 | 175 |
| hosts' disks | 7,330 | 9,323 | 9,935 | 324 |
| etcd's pages in use | 8.8 | 11.0 | 11.9 | 0.3 |

Ten minutes is one guest's mean life, and too short for everything to level off. Disks and etcd nearly had. Memory was still
rising: the hosts' by 0.3% a minute, about what the guests' remembered keys should take, and the gateways' by 0.6% a minute.

We looked for a leak with heaptrack, on 13 hosts, in five rounds of about 130 guests each. At rest after each round, a gateway's live heap
was 1,669, 1,677, 1,600, 1,607 and 1,613 KiB, and a host's 1,582, 1,548, 1,638, 1,604 and 1,605. Only one thing grows with churn: a gateway remembers its last 16,384
guests, in 48 bytes each. Its resident memory still rose by 496, 216, 88 and 20 KiB, which is the allocator keeping what was freed.

Keep the load light. At 4,000 requests/s the 600 processes took 12 cores and, with the other work, saturated the machine. Every
reply was still right, but a start took 1.6 s at p99.

## The standby

Every guest starts with three seats. The fourth replica is built beside them without hurry, and is the *standby* until it has caught up and takes its seat. `tercet deploy --replicas 4` waits up to 3 s for that.
A standby is replaced when its host is down or draining, or when it has not kept up for 10 s. None is begun during a storm. If a seat fails first, the standby becomes its [learner](../docs/placement.md).

One bad seat of four gets no learner. It is *retired*, which pauses nothing, and then a new standby is built.

| a seat that | is retired |
| --- | --- |
| is down, and whose host's process has ended, is draining or is forgotten | at once |
| is slow, silent or stalled, or whose disk hangs | after 2.5 s and a second for every 100 MiB, since it may come back with its state. In a storm, only if its host is down too |
| is catching up | after 15 s and a second for every 4 MiB |
| is well, but must move | only if no fifth host can take over from it |

With two bad seats, a learner is built at once.

## Racing a learner

Only its own host says that a learner advances, and a broken host can say so for ever. So when a guest with three seats is paused, and its learner has had half a second, a *reserve* is built beside that. `tercet status` shows it in brackets, and its JSON as `reserve` and `reserve_state`.
If the reserve is ready first, the two change places. If it took over a second, it must first have been ready for as long as the excess. Each keeps what it has, since the reserve's host may be the broken one. They can change back after half a second, again after a second, and so on.

A reserve needs room as a standby does, and gives way like one. None is begun while [repairs are congested](../docs/placement.md), or while half as many are being built as there are machines, and at least four. Its transfer is unhurried, unless the learner was a standby that had caught up.
Afterwards the loser is the standby, if the guest needs four replicas.

## The budget for transfers

Snapshots share a machine's network and disk with the logs of all its guests. `tercet host --transfer-mib` is the most MiB a second that they may take of the **whole machine**, sent and received together.
The default is 200. Give all hosts of a machine the same, and no more than its network and its disk have to spare. `tercet up` sets no limit unless it is given one.

| a transfer is | when | it gets |
| --- | --- | --- |
| urgent | fewer than three seats of its guest are well, except for most reserves, or the gateway is about to run out of room for the log that must follow the snapshot | budget × 8 / total |
| unhurried | otherwise: for a standby, a drain or another planned move | budget × 1 / total, and a quarter of that for its first 32 MiB |

The total counts 8 for each urgent transfer of the machine, and 1 for each other. Hosts learn it from the leading controller. No transfer gets under 8 MiB/s, so with very many at once the budget is exceeded.
Each part of 128 KiB is paced by itself, so a log's frame or sync finds little in its way.

## Further rules of 0.4.0

Where these differ from the sections above, these hold.

- The cluster runs as many repairs at once as it has live hosts, and at least 96. While gateways' heartbeats are late, it runs a sixth as many, so that a large loss does not overload the survivors.
- A fourth replica gives up its slot if another guest's repair needs it. One that nobody asked for also gives way to the operator's new guest. If its guest has the default limits, it gives way to a new guest of the same tenant too, or of a tenant that will still have fewer guests.
- A guest gets a fourth replica as a precaution after it has lost a seat, or while it is in debt. This replica is built a minute after the first trouble, or at once after a second loss. It counts against no quota, and needs a host that still has a free slot afterwards. If the guest is stopped, its tenant's next guest gets the rest of the hour. A guest that was placed with `--on` gets none for a debt.
- A planned move of a guest, after `tercet move` or SIGTERM, first gives open requests half a second to finish. The old gateway then fetches the remaining replies from the new one. New requests wait, and follow the guest.
- Two seats in one zone are moved apart at up to 40 guests a second.
- When a default guest's keys go to disk, the extra memory that it counts for moves no replica, and never keeps that guest from a replacement.
- A learner that stalls has 2 s while its guest still serves.
- A gateway follows a *directory* of every guest's settings and owner, and the whole records of its own guests alone. So a repair costs the other gateways nothing. The leader writes both as copies, in the same transaction as the record, and writes again any that is damaged. While a cluster is in format 5, each gateway follows every record. `src/cluster/records/keys.h` lists the keys.
- A host's claim that a guest has a newer gateway counts only if a second host says so too, or the guest has not served for 3 s. Its claim to have a later replica than etcd knows of counts only if it shows the controllers' seal on that replica's settings.
- A tenant's free shares are kept in etcd until they are paid off. Of its ration for replacing late replicas, one guest can spend only as much as a tenant with one guest has.
