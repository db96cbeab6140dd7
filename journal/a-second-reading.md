# A second reading

The simulator had passed 100,000 seeds. Then somebody who had written none of the code read it, asking
only what the simulator cannot see: its guest is small, and it keeps no account of memory.

## Three bugs

**A tenant could stop two hosts.** A snapshot's core holds the inputs that its guest has not taken, and went
in one message. The gateway stops taking inputs at 16 MiB of those, so 64 MiB looked like room enough. But
while delivery is paused nobody knows what the guest will take, and up to 96 MiB is saved. We sent 90 MiB to a
spinner with one host down, brought the host back, and then wiped it. Each supplier in turn stopped on a broken
invariant. A lower bound on the log would not have done: the results of 256 calls can be 256 MiB. Pieces now travel
in parts of 160 KiB, which also keeps a large core off the supplier's loop.

**Snapshots queued without bound.** Nothing counted those that waited for a disk, and a guest can dirty a page with
one instruction. We could have merged the waiting deltas, but that costs CPU on a host that is already behind.
The replica now waits, so it is slow like any other, and is replaced.

**A host could move a delivery.** A quiet guest is sealed on every third tick. What did not fit its batch was
sealed whenever the desk next woke, and a host's late news wakes it. It now goes on the next tick, always.

## What held

One guest at a time, on seven hosts, with one of its hosts killed after 6 s. One run each, at a load average near 45.
No node stopped, no replica diverged, and every request got its 200.

| the guest | longest pause | a host's peak memory |
| --- | --- | --- |
| echoes bodies of 1 MiB | 181 ms | 96 MiB |
| the same with keys, which fill its key table | 1,930 ms | 423 MiB |
| answers small keyed requests with 1 MiB | 914 ms | 319 MiB |
| writes to 120 MiB of pages for each request of 1 MiB | 2,201 ms | 440 MiB |
| keeps 256 refused calls under way | 132 ms | 19 MiB |
| the same with bodies of 1 MB | 217 ms | 39 MiB |
| writes its log without end | 168 ms | 17 MiB |

The 2 s of promise 5 are for guests of up to 64 MiB, and the fourth row is beyond both.

## Replaced checks

Most checks that had been replaced had been wrong. Six changes gave away more than they had to, and were
taken back:

- The allowance for a rotten disk had gone to wiped and old disks too.
- Once a cluster had been down to two machines, the three-machine rule was off for the rest of the run.
- A leap of a gateway's clock cut its record in two, though only scheduled release needs that.
- The flood story had lost two of its five large requests, and three quarters of its seeds.
- Guests on a host that an episode would pause later were not asked to serve before then.
- A storm ran one `tercet up` at a time, since two raced. That was a bug in `up`, which now locks its folder.

The first five exposed nothing.
