# One thread for a turn

## The problem

With the second schedule, a CPU-second gave 0.82 times 9deb3af's replies on `everyday`, 0.87 on `uneven` and 0.96 on `busy`. We had put 5% down to [the shorter path](a-shorter-path.md), and suspected
the log's MAC, the history of keys, the checksums of entries and the overrun meter of the rest.

**All figures here are from a machine of 32 cores with a load of 35 to 150**, in runs of 8 to 12 s, with the builds side by side. In the worst minutes clusters starved, and single runs differ by 10%.

## What hosts had lost

| for each reply | 9deb3af | before this change |
| --- | --- | --- |
| `busy --scale 0.2`, logs in memory: hosts, us | 27.8 | 31.2 |
| of which in the kernel | 6.2 | 8.3 |
| `everyday --scale 0.25`, logs in memory: hosts, us | 214 | 212 |
| `everyday --scale 0.5`, logs on the disk, two runs | 223, 210 | 255, 238 |

It was nearly all the shorter path. A busy host slept 418 times a second and not 235, because it ran its guests on a second thread, whose every report woke the standby thread too.
On `everyday` a host also syncs more often, since it waits less for a tick's frames: it made 159 and 175 calls to write in a second, and not 136 and 132. Those count some wakings as well. A sync is over a quarter of such a host's CPU.

**The suspects were mostly innocent.** Hosts compute no MAC. All readings of the clock are about 1%. The history of keys is not used until the key table is full, which none of these runs reaches.
Checking entries was 2.6% of `uneven`, most of it for copying each entry and growing a buffer, twice.

## What a host does now

[The loop lends its thread](jobs-on-the-loops-thread.md) to a job as before, but the standby thread no longer listens from the start. An alarm wakes it when the job is overdue: after 1 ms of guests' code, or 4 ms of a sync.
A frame that comes during a sync needs the next sync anyway, so to read it at once had bought nothing. The sync and the guests share one absence of the loop.

A guest is always planned as soon as its entry is there, so the first frame's guests run while the other frames gather. Whether the sync gets a second thread is now the loop's choice: only if both lanes' jobs have lately taken 0.3 ms.
That replaces the host's threshold, which did not know how fast the disk is, and the follower's two ways to plan.

Smaller: an entry is checked without a copy, a slice reserves room for its outputs, and a replica's cold lines are asked for together when its message comes. Together those gave 1.5 and 4% of the hosts' CPU on `everyday`.

| against 9deb3af at the same moment | before | now |
| --- | --- | --- |
| `everyday --scale 0.34` on the disk: replies per CPU-second, median and range of seven | 0.96 (0.88 to 0.97) | 0.98 (0.92 to 1.05) |
| `busy --scale 0.15` in memory: the same, in the two runs of four in which all three clusters served alike | 0.91, 0.91 | 0.98, 0.97 |
| `busy --scale 0.1` in memory, before the 4 ms were chosen | 1.00, 1.07, 1.03 | 1.02, 1.05, 1.05 |
| a busy host's sleeps in a second, where 9deb3af had 142 and 169 | 228 to 271 | 133 to 163 |

So hosts are about back where they were, and **no better**. `uneven --scale 0.15` gave 1.01 twice, and 0.84 to 1.06 in four runs that starved worse. The second copy's p99 was 7.6, 12.2 and 13.5 ms on `everyday`, against 7.4, 12.3 and 13.1 before: at such a load that measures the machine.

## What was not kept

| option | what it gave | why not |
| --- | --- | --- |
| A batch's first slice on the loop, with nobody standing by | 1.02 to 1.03, in a prototype on 9deb3af | A slice ends only between pieces of work, and a tenant can ask for a long piece, such as an upgrade that shrinks the key table. The host would be deaf for that long. |
| The sync there too | 1.04 to 1.05, likewise | A stalled disk would make the host deaf. |
| An asynchronous sync, by io_uring or AIO | not built | Submitting a write can block too, so it needs the standby thread all the same. Its sleeps move to a kernel thread, where [they are only not counted](a-hosts-turn.md#the-log). |
| The standby thread after 1 ms and two usual syncs | it woke 16 to 24 times a second on a loaded disk, where it had woken 8 to 12 times | An alarm rings even if nothing has come. Hence 4 ms. |
| A turn of the loop between the sync and the guests | 2 and 5% more of the hosts' CPU | |
| Guests wait until the frames have gathered | between 1% less and 5% more | It is later, and needs a condition. |
| Gathering for 1 ms | 2 and 5% less | It delays the first copy, and we could not measure by how much. It is the next thing to try on a quiet machine. |
| mimalloc on hosts | 0.97 to 1.03, in a prototype on 9deb3af | With huge pages it gave 1.00 to 1.06, and 12 to 18 slips in runs that had none. |
| Hosts wake by the clock | 1.00 on `busy` and 1.04 to 1.12 on `everyday`, likewise | A late frame waits a whole tick. |

## What is left

On `busy`, the interpreter is 35% of a host, and the allocator 6%. The page walk for each lookup in the key index is 3.4%, savepoints 2.9%, and first touches of the key table's pages 1.9%.

We also timed a busy guest's slices by the thread's own clock, while its key table was filling. An ordinary one took 0.20 ms at the median. One that begins a checkpoint took 0.39 ms, and 0.05 more for the first pages,
or 0.34 at worst. That is one step in 300, so we left it.
