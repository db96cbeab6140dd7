# A stop destroys the keys

Script: `stopped-guest-leaves-cards-on-disk`

**The problem.** 100 s after a stop, a request's card number was in hosts' logs, and a secret from `--env` was there and in etcd's files. A log's segments are shared and reused, and etcd keeps its own log long after a compaction. Neither can be wiped for one guest.
[formats.md](../docs/formats.md#encryption) has the result. The choices of where keys live were reasoned, and only the chosen ones were built.

## Where a host's keys live

| option | why, or why not |
| --- | --- |
| One key for a guest, from the controller | A rebuild without etcd would need it on the disks anyway. |
| Slots of one file, drawn in advance | A new replica would cost no sync. But a torn write or a lost file costs every replica of the host. |
| A file for each replica, drawn by its host (chosen) | Nothing is distributed. A new replica costs its host's next commit two more syncs, as a new segment does. |

A record whose key is gone voids its guest's earlier records. Otherwise a log that began in format 3 would pass for a whole, old one.

## Where the environment's key lives

| option | why, or why not |
| --- | --- |
| In etcd, deleted at the stop | It passes the script and protects nothing: the key stays in the same files as the secret did. |
| In etcd, under a key of the cluster | A stop destroys nothing: etcd's files and that key still give the secret. It also needs a new credential. |
| On the controllers' disks | A second replicated store. |
| In the replica configs on hosts' disks, passed on by the leader (chosen) | It lasts just as long as the guest's data does, and a rebuild finds it there. |

The price: a leader that dies between its commit and telling anybody has had the only copy. That deployment was never confirmed, and the next leader removes it once all its seats have been up for 5 s without the key.
The story `restores` fails if power is cut in that gap, since it does not ask again. That was seen in about one seed of 40 while modules were being moved to hosts, and in none of 200 afterwards. Storing the key on the seats before the commit would close the gap, and was not built.
Each revision's variables are encrypted apart, so that a leader without the key can still end an upgrade. AES-SIV gives the same bytes each time, which the checksums and seals of stored specs need.

A guest from before format 4 gets no such key. To give it one safely takes two steps, since a lost leader would there lose a running guest's key. The seed is not encrypted, since every guest's start would then wait for a key.

## The cost

Shares of all samples of hosts and the gateway, by `perf record --call-graph dwarf` for 7 s of `tercet bench --guests 4`, on four busy cores with tmpfs. Three runs each, alternately. Every reply was right.

| cipher | 400 requests/s | 6,000 requests/s |
| --- | --- | --- |
| The log by XChaCha20-Poly1305, which was committed first | 3.0, 2.6, 2.9% | 3.4, 3.8, 3.2% |
| The log by ChaCha20 with the key's id (chosen) | 1.5, 1.5, 1.6% | 2.6, 2.3, 2.5% |
| Snapshots by AES-XTS, with their reads and writes | 0.2 to 0.3% | 0.6 to 0.8% |

The first guess was 0.5 µs a record. It was about 7 at the lower rate, probably because the code is cold at each tick. The tag was needed only to tell one key from another, which an id does for nothing.
The links' AES-GCM is warm on that path and may cost less, but exists only for x86-64. It was not tried.

## What failed

- The key was first destroyed with the snapshot. But a live replica also erases its snapshot, when it starts over from genesis, and went on logging under a key that was no longer on the disk. The simulator's check of what is durable found that, in seed 4 of `lost-files`.
- That check searched the disks for each request's token, and found none. It now decrypts, with durable keys only.
- The scripts `rotted-snapshots-lose-a-guest`, `unseen-rot-destroys-a-guest` and `one-host-rolls-a-guest-back` read hosts' files, and can no longer set their scenes. `cluster.disks.Rot` and the story `scheming-host` have scenes of those kinds.

**The tests.** `cluster.data_at_rest`, `ReplicaKeys.*` and `EnvKeysOfGuests.*`. Half of the simulator's guests have an environment, and no key may outlast its replica there.

## The key leaves before the spec

Seed 97 of `restores-with-a-seat-down` cut the leader's power between etcd's commit of a restore and its answer. The key was sent only on that answer, so the guest could never start.
The leader now sends it to the seats and the gateway before it writes to etcd. 200 seeds each of that story and of `restores` pass. The key is still lost if all four messages are, so the known issue stays. To wait for a seat's answer would end it.

## A record that named another spec

In seed 355 a guest's record in etcd named a checksum that its stored spec did not have, which the next leader would have quarantined. Whether to write the spec was judged by comparing two specs in memory, and their stored form depends on whether the leader has the key.
It is now also judged by the checksum that was last written.

## The key is stored before the guest is listed

Seed 35 of `restores` lost all four of those messages, in a blackout. To wait for a seat's answer would not have helped, since a seat had the key only in memory until its replica config came.

| option | why, or why not |
| --- | --- |
| List the guest as hidden, and show it once its seats have their configs | Every reader of etcd would have to know of such guests, and the next leader would still have to prove a key lost. |
| A new record in hosts' logs | It needs its own rules for when an unused key goes, and for how a new leader finds one. |
| Deliver the key as one more module (chosen) | The spec already names the key by its hash. The courier already stores on a quorum before etcd names anything, keeps copies while a guest is starting, and finds them under a new leader. |

That replaces the early message, and the rule that removed a guest whose seats had been up for 5 s without its key. Each seat pays one small file for a start. A key is sent inside the leader's answer, so it costs no handshake.
The shelf now overwrites what is not WebAssembly before it deletes it, which covers a restore's origin too.

Guests with no variables get the same treatment. Before, an upgrade that gave such a guest its first variables, under a leader that lacked the key, took the key for lost and wrote them to etcd in the clear. Now no key is lost, and that upgrade is told to try again.
