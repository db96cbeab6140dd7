# The register under a month of churn

## The problem

At 100 stops a minute among 200 tenants, each stop left three keys in etcd and in [the register](one-register.md): its succession, the hold on its name, and the print of its token. They took about 550 bytes together. Each kind had a bound for one tenant only.

| what grew | how |
| --- | --- |
| The register | It reached its limit of 32 MiB within the first day, and then refused every new guest for good. That is computed from the records' sizes. Its bounds allowed 2.7 million keys. |
| A start | It added up the sizes of all records, to check that limit. |
| A stop | It walked all of its tenant's withdrawals, and decoded them all once they were at their limit. |
| An election | The leader parsed every record twice. Each archiver sent its whole copy in one message, got the whole back, and wrote that to its journal. |
| A start of a controller or archiver | It listed all keys, in a time that grew with their square. An archiver also got each peer's whole copy in one message. |
| A new etcd | Each record that the leader wrote back first walked all the writes that waited. |

The four scripts of 0.3.0, on ad9d2b0c and now:

| script | ad9d2b0c | now |
| --- | --- | --- |
| `aged-etcd-lets-no-controller-start`, 800,000 keys | Not up after 100 s | Up after 29 s, on three busy cores |
| `aged-site-cannot-be-restored`, 125,000 quotas | Its guest cannot be deployed: 507 | Restored whole. The first try is told to wait, while the leader writes etcd. |
| `held-names-keep-a-withdrawn-token-working`, 3,000 stops | The present token did not work within 100 s. We did not trace that. | No payment by the old token, and the present one works at once. |
| `held-names-keep-a-revocation-waiting`, 5,000 stops | Not run | The host is shut out. |

Controllers no longer have a folder, so the scripts' lines about it were dropped. The last one was given three archivers, since a cluster with none has no register beside etcd.

## The design

**Pages.** Only the cluster's last 300 records of each kind are keys of their own, so a small cluster works exactly as before. Older ones are packed, 32 at a time, into a queue of pages for each tenant and kind. Names become 64 bits of their SHA-256. A stop then takes 80 bytes, of which 21 last. Pruning drops a tenant's oldest page, once the rest has all that the manual promises.

A tenant's last page is rewritten until it has 512 bytes, and then joins the one before it, up to 4 KiB. With one size, either each stop rewrites kilobytes or a month has 100,000 keys.

**A prefix of their own.** The pages are outside what archivers and starting controllers list. Each controller follows them in the background. A key that is written with every page tells a new leader how far its copy must reach, and it takes no command before that.

**Digests.** Two copies are compared by 1,024 checksums, and only the parts that differ are sent, 4 MiB at a time. A claim, the first store of a term and a starting archiver all use that. The reader keeps asking with its present digests, so nobody holds a cursor or a snapshot. An archiver patches a draft and stores it only when it is whole. So the models' steps, "read a copy" and "replace a copy", are still atomic, and the models did not change.

**Narrow ranges.** etcd 3.4 walks the whole range of a request, whatever its limit. After 16 pages a listing asks only for the keys that share a prefix with its last page.

### Options that we dropped

These were judged on paper.

| option | why not |
| --- | --- |
| A bound of some thousand records for the whole cluster | It would shorten what the manual promises each tenant. |
| Leave old records in etcd as keys, and read one when it is needed | Every check of a deployment becomes asynchronous, and a new etcd needs 20,000 transactions before it may serve. |
| Pages by the hash of the key | They need no index. But they grow with age, and so do the bytes of each stop. |
| Send only the changes since an archiver's mark | A new leader does not know what its predecessor deleted. It would also not mend a damaged record. |

## What it costs now

From a shared machine, with 18 hosts, three controllers, three archivers and S3. Each column is one run. The aged clusters had their pages written straight into etcd, and then 1,000 real stops. A start and a stop include all that the idle nodes spend in 0.6 s.

| | new | a day | a month |
| --- | --- | --- | --- |
| The register | 0 | 7.4 MB | 58.6 MB |
| A start and a stop, ms of the controllers' CPU | 65 | 75 | 70 |
| The same, of etcd's | 82 | 99 | 78 |
| The same, kB that etcd writes | 342 | 528 | 490 |
| A failover with the leader lost, s | 0.82 | 0.83 | 0.87 |
| All controllers start, and deploy a guest, s | 0.36 | 0.50 | 3.1 |
| A new site and `restore --site`, s | 2.26 | 2.31 | 11.6 |
| A controller's memory, MiB | 7 | 68 | 302 |
| etcd's memory, MiB | 28 | 100 | 213 |

Archivers then still wrote the whole register at each closing: 1.2 MB for each start and stop after a day, against 74 kB. With their own changes, and all nodes on three cores, a second pair of runs gave:

| | new | a day |
| --- | --- | --- |
| A start and a stop, ms of all nodes' CPU | 235 | 217 |
| The same, kB that all nodes write | 688 | 609 |
| A failover with the leader lost, s | 0.83 | 0.83 |
| All controllers start, and deploy a guest, s | 0.48 | 0.97 |
| A new site and `restore --site`, s | 2.13 | 2.44 |

Three controllers read the pages at once there, which puts their start just at twice.

A test counts an election's bytes to and from the archivers after a month. It gets 171 MB if the leader sends no digests, and must stay under 0.74 MB.

One tenant's month of 21,600 real starts and stops, on the simulator's fakes:

| day | 1 | 5 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- | --- |
| Keys that a starting node lists | 931 | 931 | 979 | 979 | 979 |
| Pages, kB | 24 | 93 | 171 | 291 | 294 |
| The history, kB | 331 | 466 | 466 | 472 | 472 |

etcd's revisions are compacted every 30 s, so they do not add up.

## What is still missed

- **After a month, a cold start and a new site take 5 to 9 times as long.** Both must move the whole register through etcd's JSON gateway before the first command, and 52 of its 59 MB are the 256 KiB that each tenant is promised. Only a shorter promise, or commands that read pages on demand, would end that. Running guests and failovers under a controller that was up do not wait for it.
- **Only held names have a bound by age,** and a new leader begins their 24 hours again. The manual promises the rest by count, for any time. To drop a withdrawal by its age would let an old backup bring its token back.
- **Records of tenants have no bound but the refusal at 128 MiB.** Nothing removes a tenant.

## Wrong guesses

- We first meant to treat any live record that vanishes as a stop, for an archiver that was away. One also vanishes when the register is lost, and its guest's archive must then stay. See [that bug](bugs/absent-archiver-keeps-stopped-guests.md).
- One queue for all of a tenant's prints would have dropped real withdrawals to make room for tokens that nobody withdrew. The old code dropped those tokens first, so there are two queues.
