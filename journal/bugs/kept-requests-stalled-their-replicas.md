# A held guest's kept requests stalled its replicas

**How it showed.** Reviving a held guest with 100 MB of kept inputs took 37 s, and once over 70. No script was kept.

**Tracing it.** On three hosts with their disks in memory, five scenes with 70 to 100 MB kept took 1 to 7 s. With six hosts, a real disk, a restarted gateway and a load average of 65, one run took 120 s. The guest was suspended for want of slips, and a revival needs two. Other runs of that scene took 2 to 4 s.

**One cause.** Kept requests are in a replica's core. An idle replica encoded its whole core twice for each skip, four more times at a checkpoint, and once in each round of scrubbing. That makes steps late and seats slow.

**The mend.** Those checks leave the kept requests out. Each has a checksum, and they are scrubbed a few at a time. A held guest with over 16 MiB of them has checkpoints only for its snapshots.

| CPU time with 100 MB kept, in requests of 1 MB and of 1 KB | before | after |
| --- | --- | --- |
| A skip | 250 to 500 ms | 0.1 ms |
| A checkpoint of an idle replica | 820 to 1,400 ms | 210 to 310 ms |
| A round of scrubbing | 120 to 260 ms at once | 7 to 40 ms, in pieces |

**What is left.** The gain on a cluster was not shown. In three alternating pairs of runs, the old build spent 17, 19 and 17 slips before the revival and the new 16, 15 and 15, and all six revivals took 1.7 to 3.2 s. By reading, most of those slips come while the 100 MB are parked and recalled, since parked inputs are in the core too.
The whole mend is to keep waiting inputs in pages, which are hashed only when they change.

**Tests.** `KeptRequests.AreScrubbedAFewAtATime` and `AHeldGuestThatKeepsMuchIsHashedOnlyForItsSnapshots`.
