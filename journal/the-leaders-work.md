# The leader's work

Scripts: `status-deposes-the-leader` and `early-etcd-cannot-list-the-guests`. Tests: `quotas_test.cpp` and `paging_test.cpp`.

At 10,000 guests the idle leader took half of its thread, and a tenant's status held it for seconds. These changes were measured together, and not one by one.

| it looked at every guest | now |
| --- | --- |
| For a tenant's status or quota | An index by tenant |
| For a deployment's spare room | Only the new guest's neighbours, unless it fills a host |
| For forgotten seats, and restored guests | A set of each |
| On each tick, for rungs and formats | Once in as many ticks as there are 512 guests. A counter would have to follow every report. |
| To save lineages, after each change | With 25 µs of rest for each guest in between |
| And at each neighbour of each, for yields | It intersects sorted lists of tenants |

The operator's status was [at first](the-fleet-at-full-size.md#the-operators-status) still gathered on the leader's thread, and only printed off it. We weighed gathering it in slices, and did not: guests from different instants could seem to break the placement rule.

## Listings

etcd pages by items, and up to 3.4.16 refuses an answer of over 4 MiB. Sizing a page by the last one is not enough, since the large settings follow the small records. So a page that is refused is asked for again at an eighth. A listing that fails is now logged.

## Measured

With 10,000 guests on four busy cores, three calls of a tenant's status took under a second in all, and caused no election. While those guests were deployed, the starved controllers did change leader four times. Nothing has run with 20,000.
