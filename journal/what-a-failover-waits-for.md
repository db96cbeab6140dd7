# What a failover waits for

Checks from outside found two ways in which the loss of a gateway paused a guest for far longer than usual. The figures are of one run each, on a shared machine of
32 cores at a load of 25 to 45.

## A neighbour's settings

A tenant deployed 80 idle guests, each with 23 KB of `--env` in characters that JSON prints as six. Half were on the victim's gateway. A new epoch rewrites a guest's record and
its three replica configs, and each of those held the whole spec: 22 MB through etcd, in one line with the victim's 5 KB. The victim paused for 2,056 ms.

We weighed these, and built only the last:

1. *Count the settings as printed.* That leaves 24 KB four times for each guest, and a tenant may have a hundred.
2. *Hand over small guests first.* The tenant's other guests, and whatever the leader decides next, would still wait.
3. *Store the spec under a key of its own, and write it only where it is new.* A failover then writes the same for every guest.

The victim now pauses for 132 ms. The spec is stored in the binary codec, as hosts' disks have it anyway, so that a new leader or gateway does not parse the escapes either. That also made
the check that an upgrade's two revisions fit in one transaction unnecessary.

The leader tells nodes of new records ahead of their watches, and such news can be lost. So a node can have a later record and an earlier spec. A record therefore names its spec by a
checksum, and the node goes on as it was until both fit.

## A rule that was meant for power cuts

For 5 s after the first gateway is up, none is [given more than twice its share](sharing-guests-among-gateways.md). The rule took "every gateway that is up is young" for "all are coming back". But
that is also so in a rolling upgrade of two gateways, when the older one dies. Of 35 guests, the last then waited for 4,995 ms.

That case needed a share that was rounded down, and rounding up mends it. But with three gateways a third of the guests would still have waited. So the rule now asks about the
guest: it is held back only if its gateway had been unheard for 2 s when the first came. The last of the 35 is then served after 960 ms. With an old gateway it is 1,019 ms, since they are asked one by one.

The price is that gateways which all restart within 2 s, under a controller that stays, can pile their guests on the first, until the rebalancer has spread them.
