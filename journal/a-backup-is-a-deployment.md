# A backup is a deployment

## How the state gets to three hosts

| option | why not |
| --- | --- |
| As inputs, through the log | The engine would need a state in which it is no guest yet, and the pieces a way past the callers' token and the guest's limits. |
| From the controller's memory | A controller that is lost leaves a guest that can never start. |
| As the module itself | A new replica would fetch the whole backup for ever after, which breaks the 2 s of promise 5. |
| **In etcd beside the module, until the seats have a snapshot** | Chosen. It is the guest's genesis, so transfers and recovery need no change. It costs a limit of 600 MiB. |

Only the last was built. The first version confirmed a restore as soon as the guest served. The simulator's check of custody failed 24 of 53 seeds: the inherited ledger was in etcd alone, and on no seat's disk.
Losing etcd just then would have lost it. Now the sequencer orders a snapshot at once, and takes no input until two seats have stored it.

## What a backup must not tell

A raw snapshot would have been simplest. But its pages and keys are hashed under the guest's seed, and a tenant who has the seed can hide a divergence or crowd the key index of a guest that is still running. Its ids of inputs count the log's entries,
which follow the hosts' speed. So a backup is a translation: pages by their content, keys as a list, and a core with no digests, ids or virtual times.

Remembered keys are only hashes, so the secret of those has to travel. It is now derived from the seed, and a tenant who holds it can choose a key's hash. The index therefore mixes each hash with a second secret, which stays behind.

## What a backup must not do

A restored core was trusted before, because its hash had been agreed. Reading the code for what a forged one could do found these, and each has a check:

- A remembered reply goes to the client unchecked, so it could carry `Transfer-Encoding` onto a shared connection.
- A process that "waits" outside any host call, or a halted one under an engine that is not, stops the host at an assertion.
- A waiting batch of over 4,096 inputs takes the ids of the new log's first batch.
- An instruction count near its maximum overflows the clock. A backup's is now always zero.

## A backup inside a crash

The simulator also restored guests that halted at once. Their backups had fallen inside a request that went on to crash, which the original undid and the copy could not. Exporting the savepoint would add a journal and an undo log to what a tenant can forge.
Waiting for a moment with no request in hand might never end. So the host runs its own copy on a little, and asks for another snapshot if that crashes.

## The 410

The restore's time could have been the controller's, written into the state. One wrong calendar would then refuse all fresh UUIDv7 keys until it came true. It is the guest's voted calendar at virtual time zero instead, which is corrected with that calendar.
