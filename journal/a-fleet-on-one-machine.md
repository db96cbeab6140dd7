# What 600 hosts on one machine showed

`benchmarks/fleet/run` runs the brief's fleet as real processes. The machine had 32 cores, and other work on it throughout.
The figures of the last run are in [docs/placement.md](../docs/placement.md). The rule was never broken and no reply was ever
wrong. These things did go wrong.

**A herd kept etcd down.** Once, 600 hosts started and no controller was elected in 35 s. etcd had logged 3,050 handshakes that
their clients gave up. Each host opened about five connections, gave up after 2 s, and came straight back; and with no leader
it also renewed a watch every 2 s. To repeat it, we stopped etcd for 5 s during the start and held it to two cores:

| hosts | `tercet up` | handshakes given up |
| --- | --- | --- |
| as they were | failed | 3,063 |
| back off after a timeout, and keep a watch that missed nothing | failed, twice | 1,379 and 1,613 |
| and so does the one call that had a retry of its own | ready in 53 s | 1,866 |
| and make one call at a time, on one connection | ready in 39 s | 472 |

Controllers and gateways are few, and do not back off, so they get through first. See `cluster/gentle_store.h`.

Those runs backed off for up to 16 s. The simulator then found a host that sat out its wait long after an outage had ended. With a
limit of 3 s that seed passed, and the herd failed again, with 2,756 handshakes given up. A host cannot tell an etcd that is
swamped from one that is away, so the limit is 3 s, and `--etcd-backoff` raises it for a large fleet. `tercet up` does that itself.

**Status starved the controller.** Clients that polled status kept its one thread 75% busy printing JSON. That is now
done on another thread, once for all who are waiting.

**A bad minute lasted.** With the machine at a load average of 270, three of four gateways were found down together, and their guests went
to the fourth. They came back at one guest a second. Now up to 32 move at once. That run also left 82,166 requests
unanswered after their clients' patience, though every guest served again afterwards. We had limited the generator to two
connections a guest, too few for the busiest, and it spent itself on retries. We did not separate the two causes.

**An idle host kept 41 MiB.** Its ten guests had 11 MiB, and 13 were shared libraries. Most of the rest was in glibc's arenas, one for each
thread, which keep whatever a snapshot once needed. With fixed thresholds and a trim when quiet, the median is 27.5 MiB.

**Idle, the fleet cost 2.04 cores,** and 0.66 of them were etcd's: every host asked it every 2 s whether it was alive. The
controller already tells a host that has missed a change, so hosts now ask every 30 s.

**Disks crept up,** from 6,232 MiB after half a minute to 11,146 after ten. Part of it was the log: a quiet host needs about 45 minutes to fill a
segment of 8 MiB, and only whole segments are discarded. A segment now also ends after 20 s.

**Three of 2,000 starts failed,** and we had not kept the errors. The controller refused every command once etcd had been
silent for 1 s, which fits; it now waits for 5 s. That is a guess at the cause.
