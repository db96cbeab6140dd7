# Busy archivers stayed behind

## The problem

In the whole fleet, two sets of seven were up to four minutes behind 66 guests. They took in 100 MB/s against the others' 42. The difference is about eight fetches at a host's lowest rate of 8 MiB/s, so snapshots were probably being fetched all the time, and not counting.

Steady load is not the limit. By `benchmarks/archive/run.py load --guests 12 --hosts 9 --rate 20000`, on a busy machine and tmpfs, a request of 500 bytes cost an archiver 3.4 µs and 646 bytes of writes. After a stall of 6 s it caught up in 2.1 s, and wrote 237 MiB, of which the log explains about 100.
So the four minutes were **not reproduced**. Reading found three ways in which being late made an archiver later.

| cause | mend | test |
| --- | --- | --- |
| A gateway kept 48 MiB of log for an archiver, but only 4 from the instant that their link was lost. A link is closed after 4 s of silence, so one stall made every guest of over 1 MB/s need a snapshot. | It keeps the 48 MiB for 15 s more. | `ArchiveBatches.AreKeptForAnArchiverThatHasJustLostItsLink` |
| A snapshot was thrown away unless the log announced its hash within 1 s. With a backlog of over 1 s, that was every fresh one. | The second counts from when the feed has reached the snapshot's time. A lying host still costs about a second. | `busy-archiver`, even seeds |
| Only 64 agreed hashes are remembered, and a slow fetch outlasted its own. | The agreement is noted while the fetch runs. | `busy-archiver`, odd seeds |

The first mend costs a gateway up to 15 s of its log in memory when an archiver dies: about 200 MB at 20,000 requests a second.
