# A stop or a replacement lost replies to a change of gateway

## `restore --replace`

It sealed the archive, replayed, and only then stopped the original. A seal stops calls, but only the gateway's memory stops replies. A new gateway served until it heard from an archiver, and the continuation lacked what it had confirmed. The story `replacement-disturbed` shows that.

| option | verdict |
| --- | --- |
| A new gateway awaits its archivers | Every failover would wait for them. |
| Stop, and then restore | A replay that fails would come after the hosts' copies are gone. |
| **Fence as a stop does, replay, delete, and seal last** | Chosen. A failed replay or a lost leader gives the original its gateway back, and nothing has been sealed. |

## `tercet stop`

A stop gave up waiting for the archive if the guest's gateway could not save, since its log might then never come. It asked that at any instant after its first 3 s, so a move or a failover let it delete what the archivers lacked. A silent archiver also counted as one with no copy.
A wait that has once seen the gateway save now never ends in that way, and most archivers must have answered. A guest with no gateway at all is not stopped either. The stories are `stop-meets-a-new-gateway` and `stop-finds-no-gateway`.

## What stands

If its gateway reports throughout that it cannot save the guest, a stop still goes ahead, though the archivers are behind. That is the guest with two lost disks, which `--replace` is for.

A copy in S3 that is older than a site's restore lists that site's guests, even one that has been stopped since. To skip a guest whose name a later one has had would hide the real ledger when that name was deployed again by mistake. The archive looks the same in both cases, so it is restored.
