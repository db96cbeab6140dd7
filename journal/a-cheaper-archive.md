# A cheaper archive, on by default

## The cost

Three archivers cost 15 to 25% of the replies per CPU-second, where the aim is 5%. All figures are from four cores of a machine with a load of 50 to 100, with two guests at 6,000 requests a second. Each row is one run, and includes the one before.

| one archiver's CPU, in ms a second | idle | busy |
| --- | --- | --- |
| Before | 14.5 | 44 |
| The leader asks for its health on one link, with no TLS handshake twice a second | 1.8 | 32 |
| The gateway compresses each run once, and archivers store it unread. A snapshot is renewed after 128 MiB of log, and not 32 | 1.8 | 14 |

The first change also took the leader from 48 ms a second, with three archivers, to 15. The two parts of the second were not measured apart. Zstandard now takes 3.5% of the gateway's CPU.
The watch of etcd was a wrong suspect: it is within the 1.8 ms. A longer batch than 250 ms was not tried, since it would eat into the second that a lost site may lose. Nor was AES-GCM: the cipher is a sixth of what is left, and half is the kernel.

`benchmarks/archive/run.py cost --rate 6000 --seconds 15`, alternately:

| archivers | replies per CPU-second | their own share of the CPU |
| --- | --- | --- |
| 0 | 9,370, 8,200, 7,941 | |
| 1 | 7,972, 8,605, 7,186 | 1.7% |
| 3 | 8,149, 7,697, 6,768 | 5.1% |

One archiver costs 3% by the medians and 7% by the means, and three cost 6% and 11%. The noise is as large as that. **Three miss the aim**, since their own share is already over it, and for one it is not shown either way.

Archivers no longer check each entry's checksum. A replay does, and refuses the log.

## The allowance

Calls gave the archive one tick. On ten real machines, whose deadline was 37 ms, each guest that made calls then slipped about every 2 s, and would have been suspended. An archiver's round is the same as a seat's, so the allowance is now the whole ticks that are shorter than the deadline. That is still one at the default of 12 ms. It was not run on those machines as part of this change.
At 245,000 requests a second one set fell behind, and its memory grew without bound. An archiver now closes its gateways' links while four journals' worth of entries wait in memory. No test reaches that bound.

## Replacing a guest that serves

`restore --replace` sealed the archive at once, and so lost the replies of the last batch, with no fault at all. An archiver now tells the gateway first, and seals once that has sent the rest, or after 1.5 s. Stopping the guest first would do as well, but deletes its disks before the replay is known to work.

## Backups of any size

The limit of 700 MiB came from etcd, which no longer holds a state. An export is now bounded by its guest's own limits, and an upload by its tenant's quota. Raising the leader's room to twice the largest state would have let tenants hold 20 GiB of it, so a large one counts as a whole share, and there is one at a time.
A host still takes no more than 700 MiB from another host, which could otherwise send for ever. The script `encrypted-ledger-has-no-backup` passes, and `tests/limits` restores a gibibyte of noise.

A restore from the archive now sends nothing through the leader: hosts fetch the module from the archiver too. **A backup file still passes through the leader's memory.** Tenants reach only controllers and gateways, so another way needs a port on archivers that they may use.

With one archiver, 12 guests of 64 MiB served again 16.7 s after `restore --site`, once, beside a run of the linter.
