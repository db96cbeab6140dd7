# Tenants are kept apart by greedy choice, and what a failover forces is put right afterwards

## The problem

Two slow hosts move a median. The placement rule keeps one guest from two hosts of another, but a tenant has many guests. With placement blind to tenants,
100 tenants of 20 guests on 600 hosts left 1,808 of the 2,000 guests with some other tenant on two of their hosts, and 477 on a host with a guest of their own tenant.
We wanted both to be zero under churn, without refusing a start or delaying a failover.

## The arithmetic

A tenant's 20 guests are on 60 hosts, with 540 other replicas. Those must all belong to different guests, whose 1,080 other replicas are then on hosts that the tenant must keep off.
That is two for each host of the cluster, and it looked hopeless. But they overlap. A host has 20 partners, each the tenant's with a chance of a tenth, so 0.9^20, or 12%, of the hosts stay open to it.
Two hosts of one guest must also have no other tenant in common, which for nine tenants each out of 99 has a chance of 0.41.

So a start has some 65 hosts to choose from, and one triple in fifteen of those will do: there are thousands. A replacement must fit two given hosts, which leaves about ten, or fewer if some are full.
We expected starts to be easy, and a replacement to find nothing now and then. That is what happened, so we built none of the structures that we had in reserve, such as colour classes of hosts or cells.

The same count gives a limit. If hosts have *r* replicas each, a tenant of *k* guests needs 3*k*(*r* − 1) guests of others. On 60 hosts with 200 guests, ten guests need 270, and there are 190.
No placement that fills hosts evenly can keep them apart there.

## What was tried

All with `tercet plan`, on 600 hosts with 2,000 guests and 200 starts a minute. The failures are 600 in an hour, which makes about 6,400 replacements. Times are from a busy machine.

| choice | replacements that yield, 12 slots | 11 slots | starts that yield, 66 tenants, of about 6,000 | median decision |
| --- | --- | --- | --- | --- |
| blind to tenants | not counted | not counted | not counted | 2 us |
| the emptiest hosts that cost nothing | 23 | 67 | 964 | 35 to 50 us |
| of those, the ones that rule out the fewest further hosts for the tenant | 5 | 18 | 335 | 40 to 65 us |

The second is the rule of thumb for finding a large independent set in a graph. It was kept, limited to the 48 emptiest hosts that cost nothing, and then gave 3 and 30.

A yield that is left alone lasts until one of its guests stops. With 12 slots and the emptiest hosts, some guest was covered in 2,155 seconds of the hour, for up to 1,007 in a row. Moving a seat afterwards made that
28 seconds, and 2 in a row, for 23 swaps. Four seats take part in each yield, and moving any of them ends it, so the second try nearly always works where the first did not.
A seat is moved only to a host where it costs nothing. So each move lowers the total, and a cluster that is too small does not shuffle replicas for ever.

## Wrong guesses

- **Yielding as little as possible made failovers slower.** In a crowded cluster the cheapest hosts are those with the same few tenants, and they filled up unevenly. With 500 guests on 70 hosts of 30 slots,
  a failure needed up to 7 waves of rebuilding, against 1 before. Now a choice that must yield takes only hosts of the emptier half. The worst of a run is then 1.05 waves with tenants and without, over 20 seeds.
- **The two rules on hosts pull against each other.** With 200 guests of 20 tenants on 60 hosts, blind placement lets 150 guests meet, and a tenant covers 31% of the others' guests. Now none meet, and a tenant covers 48%,
  since it is spread over more hosts. We kept that order. A cover exposes one guest, but two guests that meet can listen to every neighbour on their other four hosts.
- We thought that the learner and the seat it replaces had to count as a pair, as they do in the placement rule. That would have cost a replacement three in five of its few choices. They need not: the other two seats are a quorum with either.

## What it costs a small cluster

The blueprint and the spare hosts come first there. We filled 129 clusters of 6 to 100 hosts, with 4, 10 or 12 slots, until no more would fit. They took 10,854 guests without tenants, and 10,853 with tenants of three or of ten.
Five or six of them took one guest fewer, and four or five took more. Over 150 seeds of failures, 50 guests on 21 hosts had at worst 0.29 ± 0.09 guests paused without tenants and 0.38 ± 0.09 with them.

## What is left out

- The operator's own guests could have counted as one tenant. Then a cluster with no tenants at all would yield everywhere, and warn its operator against the operator.
- A gateway that is being filled up still draws its guests by lot, and no guest changes gateway to end a yield. A guest feels such a move, and where its seats are depends on its hosts' speed.
- A host's health ranks above tenants, even on one tenant's word. So a tenant can force a yield by accusing every host that would avoid one. Ranking them the other way would send an honest guest back to a host that had just been slow.
