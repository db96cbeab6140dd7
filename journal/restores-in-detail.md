# Restores, in detail

[The manual](../docs/backups.md) says what an operator or a tenant does, and the limits. This entry keeps the exact rules for rare cases, in most of which the command itself says what to do.

## Backups

- In the folders of `tercet backup --all`, a tenant's `ID` is the `instance` in `tercet status --json`.
- A restored guest with `--restart-on-crash` does not restart if it was only moved, saves its state in upgrades, or has no data.
- A restore that is refused changes nothing.

## Replacing or stopping a guest

With `--replace`, the original pauses during the replay, and resumes if the replay or the checks fail. After that, any leader finishes the restore, and the original stays paused. It is deleted only when two of the new hosts have the state on disk. If a restore with `--until` fails five times at this stage, the guest is restored at its latest state instead. The original also resumes if its successor would be refused, if no archiver can get the state to the new hosts, or if a majority of the archivers have lost it. Once the checks have passed, the restore is recorded in etcd, and may be finished from another archiver. The original can still be stopped meanwhile.

`--force` skips the check that the archivers have all that the guest confirmed, and may lose what was not archived. It is also needed if the guest has too few replicas to save anything, or if its archivers are unknown, as just after a rebuild. A stop needs it while the guest is being restored from an archiver that has failed.

- A stopped guest can be restored for a day, or for the archivers' `--keep-stopped`. Time in which an archiver was down does not count.
- A majority of each set that could have the name must answer.
- A guest that has [kept replicas](../docs/operations.md#tercetkeptreplicas) is restored only with `--force`.
- A tenant's restore must obey the operator's current rules for calls, host names and timing. `--replace` keeps what the listed guest has.

No command but `tercet calls --release` ends the wait of a short restore, and a second restore of that guest waits too.

## Forks and moves

A fork refuses unknown keys that are not UUIDv7s for its `--key-lifetime`. For a fork with no `--allow-call`, this period begins when it gets one. A later move or restore keeps the rest of the period.

A guest is moved with `tercet stop --backup` and `tercet restore --continue`.

- If the stop ends with no answer, repeat it. That finishes the stop, and marks the file as final.
- A release, an upgrade, a new token or a second stop during the stop makes it fail. After any refusal the guest serves again, and the file is an ordinary backup. So is the file of a guest that awaits its release, or still refuses unknown keys.
- `--continue` is refused once the cluster has restored that guest in any way. After a restore from the file, the archive gives a fork.
- On a cluster with other archivers, `--continue` gives a fork, since only [the register](../docs/backups.md#the-register) knows that the file is unused.

## Archivers

A new guest starts once a majority of its set have registered. A running guest with no set gets one at that point, and `tercet status` lists it as unarchived until then.

An archiver deletes a guest only if it has seen the record of its stop, except at a start with `--keep-stopped 0s`. An archiver keeps the set size that its folder has, even if it is given a smaller `--set-size`.

A guest of a lone archiver comes to depend on a new set of three once two of the three have fetched it.

An archiver whose journal is damaged or cut short says so when it starts. It vouches for a guest again once it has heard both its peers, or has been fed by the guest's gateway. Until then its copy needs `--force`, and gives a fork.

An archiver that fetches its copy from S3 retries each object for up to five minutes. An archiver whose folder is older than its copy does not overwrite the copy.

## A rebuild

The command runs rounds until no guest is pending. In each, the leader asks every host which replicas it keeps, and writes to etcd each guest whose disks are enough. That guest then recovers as after a restart of all its hosts. Once a host has tried to join with its replicas, nothing can be deployed until a round has written.

| what | after a rebuild |
| --- | --- |
| Guests | They come back with their state, settings, environment, modules and callers' tokens. |
| An upgrade | It continues if it had begun. Otherwise it may be dropped. |
| Nodes | They register again. A host can do so only within ten minutes of `tercet rebuild`, and otherwise exits. |
| Tenants' tokens, quotas and withdrawn credentials | They come back from [the register](../docs/backups.md#the-register). |
| Drains, and choices of gateways and hosts | They are lost. |
| Orders to delete replicas | They are lost. Such replicas are kept, unserved, until `tercet discard`. |

A replica that was replaced while its host was down looks just like a current one. So before each replacement, the gateway notes it on two old and two new replicas' disks. The newest record on any disk names the guest's *members*. The guest comes back if:

1. Every member has answered and holds a replica, or you have declared it `--lost`. Only you can tell a wiped disk from one that deleted a stopped guest.
2. At most one member is lost, or had not caught up.
3. The register says that the guest was not stopped or replaced.
4. The guest had started, and its disks agree on its forced recoveries.

A disk counts as lost if its settings lack [the controllers' seal](../docs/access.md#what-a-host-may-do). If `seal.key` is lost too, two disks must agree on the settings.

## The register

| the register holds | so that |
| --- | --- |
| Each guest's name and generation, and whether it was stopped | No stopped or replaced guest serves again, no lost guest's name is given away, and `tercet restore --site` knows what to restore. |
| The hash of each file from `tercet stop --backup`, and whether it was used | `tercet restore --continue` works once for each file. |
| Tenants' tokens and quotas, revoked nodes, and [withdrawn credentials](../docs/access.md#what-is-withdrawn-stays-withdrawn) | No credential comes back. |
| Names that tenants have just given up | No other tenant takes one at once. |

Only the leader writes the register: first to etcd, and then to every archiver. An archiver that stores a guest's stop refuses that guest's log from then on. A new leader first claims the register: a majority of the keepers promise to ignore earlier leaders, and send it their copies. An archiver that has lost its disk gets the register from its peers, or from the leader.

A guest that the register does not know cannot serve, so old stops can be forgotten. The register keeps each tenant's last 300 stops, and its last 10,000 files from `tercet stop --backup`. An older file is restored as a fork.

The register must fit one message of 64 MiB. Once it has 32 MiB, new guests get 507 and need another cluster, while stops, revocations and restores from the archive still work. A tenant takes at most about 3 MiB of it, or 0.5 MiB without `stop --backup`.
