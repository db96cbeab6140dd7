# Whose word counts

## The problem

One tenant ran four guests whose loads miss the cache, on twelve hosts of fifteen. Each such guest has one replica that falls behind the other two, so its gateway
reported a slow seat. Four slow hosts made a *storm*, in which no slow seat is replaced. Another tenant's host was then paused, and was left only when it was down, after 2 s.

The controller had taken every report as a fact about a host. But a guest can cause one on any host. Reading the code as that tenant, we found eight
things that it could sway or use up. Each became a test on scripted gateways, which failed:

1. the storm, by guests that are slow, or that go down wherever they are put;
2. the hosts that placement keeps off for 3 s, which may be the only spare one;
3. the hosts that it chooses last, by which a tenant could herd others on to its own hosts;
4. the blame on a gateway, which makes its other guests bear a slow seat for 1 s and not 50 ms;
5. the ten replacements a second;
6. spare slots, held by newcomers that never catch up;
7. the wait for a neighbour that is moving, before room is made;
8. the five searches for room a second, which always went to the oldest stuck guest.

## Options

We built only the last, and ruled out the others by argument.

1. **Drop the storm rule.** It is there for a hiccup of the network or an overloaded cluster, in which hundreds of moves would only add load.
2. **Believe only the controller's heartbeats.** A host with a noisy neighbour sends those on time, and that is the host that we most need to leave.
3. **Keep each tenant's evidence apart.** Nobody can then sway anybody. But 2,000 tenants with one guest each would never see a storm.
4. **Let each tenant count as one host towards a storm.** Forty tenants with one slow guest each would make a storm among 600 hosts that never ends.
5. **Let a host's other guests vouch for it.** An idle guest does not lag, even on a host that is paused.
6. **One tenant's word holds for itself, and two tenants' for all.** A real fault shows to every busy guest of a host, and there are about ten.

Two tenants with many slow guests would sooner or later meet on the same hosts. Such guests give themselves away, since they accuse each new host too. So a guest that has accused
more hosts than it has seats confirms nothing. It is still moved as before: a neighbour that follows a replica about makes an honest guest look just the same.

A host whose heartbeat is missed is now left even in a storm, unless many accused hosts are missed at once. That holds whatever any number of tenants say.

## Slots

A cap on each tenant's newcomers would have slowed a large tenant's honest repairs, and would not have saved a cluster's last slot. So a seat that finds no host may take the slot of another tenant's
newcomer. That is a new weapon, unless the order of claims is one that a tenant cannot climb. Our first thought was that the newest trouble should win, but a tenant can deploy new trouble at will.
The order is: a confirmed fault, then a tenant's own word, then a newcomer that is stalled. Between equal claims a tenant loses a slot only while it has two more than the other, so it never loses its only one.

## What it costs

In a cluster so sparse that no host has busy guests of two tenants, a hiccup of many hosts is not seen as a storm, and each of those guests is moved once.
A bad host is avoided by all only after a second tenant has met it.

With the four slow guests running, the paused host is now left as slow. The longest stall at the other tenant's client was 31 ms, in one run on a busy machine.

One of our tests passed before the fix, for a reason that we had not thought of. To make room for the slow guest, the controller had already moved the other tenant's replica
off the host that the test was going to slow. One tenant's need can still move another's replica, as a deployment can. That pauses nobody.
