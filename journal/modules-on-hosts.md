# Modules on hosts

## The problem

Modules lived in etcd, and hosts read them in chunks through the leader's proxy, eight calls at a time for the whole cluster. Two scripts showed the cost.
`own-modules-fill-etcd` asks for 1,920 MiB of modules, where 1.5 GiB was the limit. `own-modules-stretch-a-failover` kills 3 machines of 20 under 400 guests with a module each, and guests paused for up to 7.8 s.

## Options

All but the last were reasoned about, and not built.

| option | why not |
| --- | --- |
| etcd as a staging area, emptied once the seats have the module | etcd keeps what was deleted until its next compaction, so a burst of deployments still fills it. |
| List the guest, and then let the seats fetch from the leader | A leader that dies in between leaves a guest whose module is nowhere. Its successor would have to prove that, and delete the guest. |
| Deliver to the chosen seats, and list the guest only on those | Nothing reserves seats meanwhile. Deployments that run together choose the same hosts, and all but one would deliver again and again. |
| Record the holders in etcd | One more record to write for each deployment and to sweep, and one that an old copy of etcd gets wrong. |
| **Deliver once to the chosen seats, then place again. Hosts ask before they delete.** | Chosen. |

If the guest ends up elsewhere, the first hosts hold a module that they have no use for. They report that each second, and the leader lets them drop it only when no starting or upgrading guest needs it.
The same reports tell a new leader where such copies are, so nothing is stored, and no lease can run out during an outage. A restore's origin needs no rule of its own: it is one more module.

A replica gets its translated module only once the file is synced. The write and the translation run side by side, so a failover waits for the longer and not for their sum.

A fetch does not time a source out and move on. It starts the next beside it, and takes the first copy with the right hash. A timeout could not stop a liar that sends a chunk just often enough, since a module's size is recorded nowhere.

Modules are no longer compressed. That served etcd's limit. What it would gain on a slow link has not been measured.

## A wrong guess

At first a host gave a module only to seats and to hosts that the leader had named to it, and the leader offered only hosts that it heard. 300 seeds of the default stories passed, but `etcd-lost` failed 3 seeds of 7.
There the seats are cut off from the controllers, and vote on. One dies, and its learner could get the module from nobody, where etcd had always had it.
Now the leader offers any replica that a gateway says is voting, and the learner proves itself to it with a keyed hash of its own id under the guest's seed.
To let the module's hash serve as the password would have been simpler, but `tercet status` and the logs show it.

## What it costs

- A guest with `--timing none` has one copy of its module, as it has of its state.
- An upgrade with a new module needs two seats that the leader reaches. Before, the order waited in etcd.
- A deployment is placed twice.
- The leader still sends an upload to each seat from its own thread, in chunks of 256 KiB. It is hashed on another.
- An origin lies unencrypted on the seats' disks until 20 s after all have a snapshot. Before, it lay so in etcd.

## Results

4,000 seeds of the simulator passed, and 40 each of 17 stories about rot, lost disks, upgrades and a lost or old etcd. `tests/cluster/test_module_copies.py` and `module_courier_test.cpp` are the new tests.

## What the suites then found

`cluster.disks.Rot` damages the module on all three seats of a running guest. etcd's copy used to mend that, and now nothing could.

| option | why, or why not |
| --- | --- |
| Piece a copy together from the three | It needs a hash for each block, and fails when all rot in the same place, as in that test. |
| A second file on each disk | Each failover would write twice as much. |
| Keep the file's bytes in memory (chosen) | Snapshots are mended from memory too. The copies are not in the hosts' budgets, so they are bounded at 256 MiB a host. |

In the story `seat-lies-about-the-module`, a seat offers a learner wrong chunks without end. The guest answers within 2 s.

`own-modules-fill-etcd` takes all 1,920 MiB.

## What is left

- Each module of 48 MiB takes about 3 s, on four shared cores. Where that time goes has not been traced.
- A host serves all its modules through one queue, so the write of a large one holds up the reads of others. The asker then turns to another seat.
