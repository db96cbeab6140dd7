# An archive that ages

## The problem

At 100 stops a minute an archiver keeps 144,000 stopped guests. Five scripts showed what that did to 0.3.0. We first ran them on 0.4.0, on three cores of a machine that others shared.

| script | on 0.4.0 |
| --- | --- |
| `stops-leave-the-s3-copy-ever-further-behind` | It had lost its scene. A stop no longer closes every log, but each restore still did, and so did each copy from a peer. |
| `stops-keep-an-archiver-from-deleting` | It passed, with 35 guests kept where 60 fail. Any reader still stopped all pruning, which showed as counts of 12 to 35. |
| `past-stops-swamp-the-archivers` | It passed, with 42 KiB for each start or stop. Its archiver joins late, and so has no stopped guests. |
| `stopped-guests-stall-the-archivers` | It failed. After 12,000 stops a ledger slipped 14 times in 40 s, and its p99 was 156 ms. |
| `absent-archiver-keeps-stopped-guests-for-ever` | It failed, and worse than before: the absent archiver handed the guests back to both peers. The register now fixes that. |

`benchmarks/age/run 0 20000`, on a calm machine, gave an archiver 81 MiB when new and 640 MiB when aged.

Reading the archiver showed these jobs that went through every stopped guest:

| when | job |
| --- | --- |
| Each second | The room of each tenant, twice, the count of guests, and the roots of cold pages |
| Every 5 s | An offer of each guest to each peer, and a plan for each offer |
| Each closing | Ageing, pruning, listing all files, and writing the catalog with the whole register |
| Each upload | Listing the whole bucket, fetching the whole catalog, and asking for each file's size |
| Each restore | The search by name |
| Each start of a peer | One message with every standing |
| Each round of scrubbing | A list of all files, which also made running guests wait for the stopped ones |
| A lost site | Fetching every stopped guest from S3, before the archiver would start |

## The design

One structure removes most of them. A stopped guest leaves the catalog for a *bundle* of 256, a closed file that never changes. All the old loops stay as they were, and now see only the *loose* guests. Sums and indexes answer for the bundled ones. Any change to a bundled guest first undoes its whole bundle, so there is no second way to change or to prune a guest.

A bundle is also undone when the first of its guests is due to lose any history. So retention is exactly what it was: a test runs the same random history with and without bundles, and compares every answer each minute. Guests are sorted by the time that they will stay unchanged, and the remainder stays loose. A bundle that mixes ages is therefore undone early, and sorts itself out.

- **Peers** read each bundle once, by its number, two in a round. An archiver notes the guests that it is not done with, and asks for those by id. A greeting comes in pages in the same way, with the loose guests last.
- **The register** goes to *parts* of 256 KiB. Its entries change at random, so a part stays until half of it is outdated.
- **S3** is compared by catalogs, and only bundles that one side lacks are opened. The bucket is listed a few pages a round, and everything is checked when that pass ends.
- **An emptied archiver** fetches the catalog, the bundles and the loose guests from S3, and starts. Opening any other file fetches it first, and a thread fetches the rest.
- **A reader** pins only its own files. To read a guest's latest entries closes only that guest's log, in memory: the journal still has them, so a crash merely undoes it.

## Measured

These are from three cores of a shared machine, so the counts say more than the times. Three archivers were given 144,000 copies of one real stopped guest, of 200 tenants, by a program that wrote their folders. So the register and etcd were young. S3 was a mock that takes 80 ms. Then 100 guests a minute came and went for 125 s, beside a ledger with `--archive all`. Each column is one run.

| | new | 144,000 stopped |
| --- | --- | --- |
| An archiver's CPU for a start and a stop, idle work included | 12.0 ms | 21.6 ms |
| Bytes that it writes for those | 94 kB | 94 kB |
| Bytes that it sends to S3 for those | 5 kB | 5 kB |
| The longest lag of S3 | 2.2 s | 2.0 s |
| The ledger's p99, and its slips | 31 ms, none | 31 ms, none |
| An archiver's memory | 9 MiB | 247 MiB |
| From a restart until it counts | 0.3 s | 5.2 s |
| From then until it is no longer `refilling` | 4 s | 19 s |
| A lost site, from the start of empty archivers until `restore --site` has ended | 3.7 s | 17.3 s |

The last row would take 24 minutes if every file came first, at eight requests of 80 ms at a time. That is computed, and we did not run 0.4.0 at this size.

All five scripts and their controls now exit 0. The first needed today's commands: one archiver by `--archivers 1`, and a release of the fork. A lost site then cost 7 s of payments, with churn or without.

In the unit test, 500 stops write 3.4 MB and then, after 10,000 others, 31.5 MB without bundles. With them the second figure must stay within 1.5 times the first. In the simulator, idle archivers without bundles sent each other 3.6 kB after 5 stops and 20 kB after 41.

What single changes gained:

| change | before | after |
| --- | --- | --- |
| Bundles: the p99 in `stopped-guests-stall-the-archivers` | 156 ms, 14 slips | 39 ms, 12 slips |
| A burst of stops brings on a closing | 39 ms, 12 slips | 30 ms, no slip, but on more cores |
| Bundled guests stay encoded in memory | Over 5 KiB each, by the sizes of the types | 1.7 KiB, measured |
| A greeting decodes no bundled guest: a restart | 14.1 s | 5.2 s |
| The scrubber takes 1,000 bundled guests a round, and not 3,000: CPU for a start and a stop | 28.5 ms | 21.6 ms |

## Options that we dropped

| option | why not |
| --- | --- |
| A list of the guests that have left each bundle | A guest's secrets would stay on disk until its bundle's last guest had expired. |
| Peers walk all bundles round after round, with no memory | It needs less state, but a missed guest would be found only within 47 minutes, while the archiver said that it was refilled. |
| Digests of ranges of ids, between peers | Sound copies differ in their runs and ages, so few digests would match. |
| Hold a bundle back until its files have come from S3 | Its guests would be unknown meanwhile, and a restore by name could take an older namesake. |
| An embedded database | The catalog must be sealed, be copied to S3 as files that never change, and run on the simulator's disk. |

## Wrong guesses

- We thought that bundles alone would pass the script. It ages by 60 stops a second, and a guest is bundled only at the second closing after its stop, so 7,000 were loose. A closing now comes early after 256 stops and one more for each busy guest. The second term keeps the first script's bug away: such closings cost at most one file for each stop.
- The scrubber first took 12 bundles a round. The simulator, whose bundles have one guest, then left rot unmended for over a minute in 2 seeds of 30. It now counts guests.
- We thought that an archiver could simply go on without a bundle or a part that it cannot read. [That lost data](bugs/an-unread-bundle-was-taken-for-none.md).
- We meant to keep bundled guests decoded. A `GuestSpec` takes 2,200 bytes even when empty, and each guest has two.

## What still grows

- **A start reads every bundle**, and hears every standing from both peers. So a restart, and with it `restore --site`, is not within twice that of a new archiver. A profile of the start is flat: decoding, allocation and the indexes. To avoid that, the indexes would have to be on disk, and peers would have to compare digests of their standings. The set serves from the other two meanwhile, but a lost site waits.
- The check at the end of a pass of S3's listing reads every bundle, about once an hour, on the thread that uploads. No run here lasted long enough to time it.
- An emptied archiver takes all its peers' standings as loose guests, until its second closing.
- A stopped ledger on disk is never bundled, since its cold pages have loops of their own.
- The seal of a restored guest is kept for good, as it was. It is bundled, and so costs no recurring work.
