# Deploying earns nothing

A tenant that stopped its guest and deployed it again got a fresh budget of slips, ten more backups, and the same three hosts. So a lucky place could be kept, and the burst of the bound be spent there again and again.

## Shares

A tenant had one share of slips for each guest of its quota, and a new guest took the one that owed least. With the usual quota, a tenant with one guest had 100 budgets.
Now a tenant is given a share only when none is free. One budget for the whole tenant would be simpler, but then an attack on one guest would suspend its siblings.

The price is that one guest can be deployed only 25 times at once, and then once a minute, since each time costs three slips. A fleet of 2,000 guests with 200 starts a minute is at a tenth of that.
With 200 guests it is exactly at that rate, and debts wander. We did not let a tenant open a new share when its free ones owe much, since that is the hole itself.

A guest's slowdown is not inherited. Each cut was paid for as a slip, and a tenant that has mended its program should get its speed back.

## The lot

Breaking ties by lot is not enough: a guest that has just stopped leaves its hosts one replica emptier than the rest. So each host's fullness is blurred by up to one replica either way.
When no host has over two free slots the lot only breaks ties, because a cluster fills up only if its last slots are taken evenly.

We thought that this would do. On 40 hosts with 80 guests of 20 tenants, eight deployments still had one set of hosts. In so small a cluster nearly every choice lets some tenant touch two of the new guest's hosts,
and the choice with the fewest such tenants was taken before fullness was looked at. We tried these on 200 such clusters, on paper:

| what else is blurred | clusters with under three sets of hosts in eight deployments | tenants on two of its hosts: drawn, and least |
| --- | --- | --- |
| a cost that is not zero, by up to 3 | 6 | 2.4, 2.0 |
| by up to 5 | 6 | 2.5, 2.0 |
| **by up to 5, and which hosts count as the emptier half** | 4 | 3.1, 1.7 |

In those last four, a choice broke no rule at all. Such a choice is always taken, even if it is the only one: it is better, and not just lucky.

`tercet plan` fills as many slots as before, and refuses no start:

| hosts, slots, guests, tenants | placed from empty | replicas moved to make room: 9deb3af, and now | guests covered on average: 9deb3af, and now |
| --- | --- | --- | --- |
| 600, 10, 2,000, 100, for an hour | 2,000 | 141, 153 | 1,053, 1,058 |
| 600, 11, 2,000, 100, for an hour, losing 30 hosts | 2,000 | 0, 0 | 0, 0 |
| 60, 10, 200, 40, for ten minutes | 200 | 126, 106 | 199, 199 |
| 21, 10, 70, 20, for ten minutes | 70 | 0, 0 | 70, 70 |

It did worse in one overloaded case. With 12 slots and 600 failures an hour, so that slots ran out, 1,438 starts were refused against 991, in one run of each.

## Rationing the draws

Among 600 hosts, a draw meets a given victim one time in 67. So any rate of deployments that is of use to honest tenants finds a victim within hours, and refusing deployments cannot be the answer.
Instead a tenant past its ration still deploys, but on the hosts of its share's last guest. That lets it keep a place, which it could also do by never stopping, and the debt and the backups stay with it either way.
A tenant with one guest now needs about ten hours to meet its victim, on average. That is a delay, and no defence: one with 100 guests touches half of the hosts with no redeployment at all.

Late seats have a ration of their own. With a single one, a tenant that had just deployed many guests would keep its late seats for hours.
