# Trying to break the keys, the feed, the shards and the bystanders

A model that wrote none of the code read each change as it was made, and tried what looked weak: on real processes, in the unit tests' simulated network, or against a model.
Most scenes ran once, on three cores of a crowded machine, and on a build of the same hour as the change. So a pass says little about races. Nearly every finding came from reading.

## What broke

| finding | cause | state |
| --- | --- | --- |
| A tenant could send any guest a 128-bit key in 49 s, with no error, slip or charge. Without [bystanders](bystanders.md) the same attack got 53 bits wrong. On real processes, 7 ms more for each sync passed 45 bits in 26 s, against 8. | The first bystanders synced a file on the hosts' disk, so a tenant that slowed that disk moved every release, unmetered. | Fixed before it was merged. That is now `--shared-disk`, which is off and says what it gives up. |
| One slow controller raised a guest's median reply from 22 to 203 ms. | It was the only bystander. | Fixed: there must be two, on machines with no tenant's work. |
| A feed's receiver kept a wrong copy, and was not told, after its guest had been put back to an earlier state. | The guest kept its instance, so later commits reused numbers that the receiver had passed. | Fixed: each batch names the one before it. |
| While a feed's receiver hung, `tercet stop --backup` refused payments for 29 s. | The stop waited for the feed's open call, as for a payment's. | Fixed |
| A call by HTTP/2 ended as "not sent", and the partner got it. The guest would then think it safe to repeat. | A head of over 16 KiB takes two frames, and counted as sent only after the second. The connection had jammed between them. | Fixed, in `ACallWhoseHeadHasBegunToLeaveDoesNotEndAsNotSent`. |
| A partner's 200 stalled for good if its frames were padded and its body was over 17 KiB. | Padding uses up a stream's window, which was granted only for the body. | Fixed, in `AResponseThatIsPaddedArrivesWhole`. |
| A gateway's last entries could miss the archive. That was a known issue with no known cause. | When its last guest left, the gateway closed its links to the archivers with a batch unsent. | Fixed |
| An archiver that restarted on a full disk needed 79 MiB of its 60, where the old code needed 44. | A restart writes the open files' entries again, and no room was kept for that. | Fixed |
| The first rule for a lone archiver trusted a leader that had listed etcd afresh. | etcd could have been put back in between. | Fixed, and guarantee 5 has the limit that the rule brings. |
| `tercet rebuild` brought back only one shard of a service that has a host name. | It took the others for strangers with that name. | Fixed before it was merged |
| A default guest whose keys had gone to disk stayed paused after it lost a seat, beside two empty hosts with `--disk-mib 2000`. | From then on it counts for 2,386 MiB, however few keys it has. Five million random keys from any caller bring that about. | Fixed: its hosts count that room, but its new replicas do not need it. |
| A new leader forgot that a guest's keys were on disk, and so did not count that disk. | Only the old leader's memory had it. | Fixed |
| By reading only: a crash may not be undone just after a reply with `Tercet-Await`, in a store of over 128 MiB on disk. | The engine's look for the awaited key makes blocks resident, and the savepoint's journal has no record of that. A replay may then pay for a block that was free, find itself unfaithful, and give up. The files are kept. If instead the look pushed a block out, the replay's clock is 100 µs early until its next record. All replicas do alike. | Open. `look_for_awaited` should end the journal of a store on disk, as the feed's reads do. |

Smaller things:

- After `recover --force`, an idle guest's feed said that it was current. It now sends an empty batch each minute.
- A failed deployment leaves an archived first shard. `restore --from-archive --shards` then takes that one, and refuses the other shards of the service that was stopped before it.
- A paced writer sleeps on one of the host's few threads for bulk work, for 2 to 6 s for 48 MiB. An urgent copy can queue behind such writers. We showed that only outside a cluster, and hosts have since been given more threads.
- Rot in an archiver's open file reaches the closed file before its parity is computed.

## What held

| mechanism | what we tried |
| --- | --- |
| Keys in format 5 | 3 million keys gave the same hashes as a real build of 0.3.0, which may run beside this one. |
| Keys on disk | 60 seeds of 500 steps against a model, with restarts and jumps of the clock. On real processes, 5,000 spilled keys still got 410 after a restore, three wiped seats, `--replace`, a move, a lost site, a restore from S3, a rebuild and a raised limit. |
| An archiver that writes once | Twelve kills under load on a real disk, and then a lost site: all 330 payments came back. By reading, no nonce is used twice, and a small batch that joins a large one is hurried with it. |
| The feed | A store from 0.3.0, frozen archivers and a seat that was down. An upgrade, a backup and a move each took under a second. |
| Shards | The order and the case of two headers chose the same shard. `restore --site` brought back a service with its host name. |
| Bystanders | In 40 seeds, one host that paused amid the bystanders' stalls changed no reply by a nanosecond. |
| The bound, with no bystanders | The simulator's 22 stories of keys and of equal slips passed with the rig's shared disk turned off. That was before deep debts got a longer deadline. |
| The grace of 2 s | With one seat far behind, another let its offer lapse and then withheld an undecided batch. In 32 such scenes every slip was charged, and no median was late. |
| HTTP/2 to partners | We found no way to have a call sent twice. |

These were only read, and nothing was found: the agenda in the savepoint's journal, first snapshots that are put off, the window of slow archivers, the new terms of a cut, the reading of JSON, and a host's turn on one thread.

[The tests that were changed](tests-changed-for-keys-feed-and-load.md) and [the check of promises](tests-that-failed-on-correct-code.md#the-check-of-promises) have their own pages.
