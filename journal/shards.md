# Shards

## The problem

One guest is one core. A tenant's own router cost nearly as many instructions as the payment, so dividing the load had to be done in front of Tercet, with a name, a deployment and a backup for each part.

## What was chosen

A service has no record of its own. Each shard's settings name the service, its number, the count and a salt. So etcd, the archive, backups and rebuilds carry all that there is to know, and none of them needed a new case.
The other option, on paper only, was a record in etcd with verbs that fan out in the controller. It would make a deployment atomic and give the API the service's name too, but it needs its own place in the register, in a rebuild and in a site's restore.
The price of the choice is that commands go shard by shard, and the management API knows only shards.

| question | chosen | why |
| --- | --- | --- |
| What is hashed | The scope of idempotency keys, as the key table computes it | Two requests with one scope then cannot reach two shards. A second reading of the headers could have differed in case or order. |
| How a command finds a service | It tries the name as a guest's, and looks further only after "there is no guest named" | A command on an ordinary guest makes the same requests as before. |
| A deployment that fails halfway | Shards start under a callers' token that nobody has, and are opened when all serve | Otherwise the shards that it stops again could have confirmed payments. A sibling's call needs no token, so that gap remains. |
| Placement | The rules for tenants, with an operator's service counted as a tenant. A deployment that would make them yield is refused. | The hard rule lives in each host's list of partners. Making 3N hosts all partners would change every search, and could leave a lost seat with no host. |
| A restore from the archive | It needs `--shards N` | Guessing from `NAME.0` could replace an ordinary guest of that name after a slip of the hand. |

The first tests asked for two shards on six and on seven hosts, and were refused. A small cluster is filled after a blueprint, in which any two guests on seven hosts meet. In single runs, 9 hosts took two shards, 12 and 13 took three, 15 took four and 21 took five.

## The rate

128 clients with uneven merchants, sharded by merchant and order, on three cores of a busy machine. Each shard was slowed to 10 mips, so that its clock and not the machine was the limit. These are single runs of 6 s.

| shards | 1 | 2 | 4 |
| --- | --- | --- | --- |
| commits a second | 749 | 1,492 | 2,875 |

The Go acquirer was not run in shards.
