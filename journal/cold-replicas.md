# A replica is always cold

## The problem

A host wakes each of its replicas once a tick at most, usually for one or two requests. In `perf`, under `light`, everything from `Replica::deliver` to the outputs was
about a quarter of a host. That is 9 us for each run of a payment, which takes 3.5 when warm. No function stood out: the time went in cache misses, one after another.

`replica_benchmark cold` reproduces it. Between turns it moves to another core and sweeps 16 MiB. One payment then took 57 us.

All figures here are from a 32-core AMD virtual machine with a load of 20 to 70 from other work, and no performance counters. Only builds that ran at the same time are compared.

## A design without the cost

A compiler would touch less code, but guests must be interpreted. Smaller cells would save under half of one kind of line. Neither removes the misses in the guest's own
memory. But the misses need not wait for each other: a guest touches nearly the same lines at every waking, so it can ask for them all at once.

Which lines? Prefetching all the handlers had been tried, and costs much of what it saves. Counting in the steps would slow every guest. So we use two things that were there:

- The interpreter can stop at any safe point and leave no trace. A `Survey` runs it with one instruction of fuel, and so learns each stretch of cells, and from those the handlers.
- Every access is looked up in the cache model. The survey sets a spare bit in each entry of the first level, so that a line's first use takes the slow path, which clears the bit and charges nothing.

A survey watches eight wakings, for 1,024 stretches each, and is repeated after 256, 2,048 and then every 4,096 wakings. It works for any guest. The result is advice only, and is not saved.

## What was tried

Four clusters at once, each of 21 hosts and 50 guests at 7,000 requests/s of wide bodies, with the logs in memory. The figure is the samples in the replica over those in the kernel, TLS and
the protocol, which no variant changes. Three runs.

| prefetched | ratio | |
| --- | --- | --- |
| nothing | 0.48, 0.48, 0.51 | |
| cells and handlers | 0.43, 0.43, 0.44 | |
| and the guest's memory, the machine and the engine | 0.37, 0.37, 0.39 | Kept. Hosts took 5 to 6% less CPU. In a fourth, noisier run the ratio fell as much, and they took 3% more. |
| and the engine's own code, gathered in a section | 0.38, 0.37, 0.39 | Built, and taken out again. |

We also prefetched the 800 or 1,600 hottest lines of the whole host's code at each waking. Hosts took 4% and 7% **more** CPU. The code is shared by all the hosts of a machine, and is less cold than we thought.

## Wrong guesses and traps

- **The hint.** Code is never read from the first-level data cache, so we prefetched into the second level. One cold payment went from 54 us to 46. With the strongest hint it went to 26, the same as with real loads.
- **GCC dropped a prefetch.** It takes a function that only prefetches for one without effect. The key index was not prefetched at all until we read the assembly. `memory::prefetch` now has a barrier.
- **What remains is the page tables.** Reading the clock between two groups of prefetches made the second wait for the first. Reading it before both, and asking for one line of each page first, took a seventh off the engine.

## The engine

- **Fingerprints** were four calls of SipHash, at 6.6 us for 16 KiB. They are now NH under one SipHash, as in UMAC. XXH3 has no bound against a client who chooses collisions. We did not try
  Poly1305 or GMAC: a library's setup for each message is the kind of cold code that we were removing. NH is one loop in plain integers, the same on every processor.
- **The key index** has slots of 8 bytes in place of 25, and one line to a lookup in place of two. The next input's key is hashed, and its slot fetched, while the guest runs the one before.
- A request that is answered before the next is taken reaches no map. The first batch is not in a queue, and outputs share chunks of 4 KB. One reference count for each input and output is left.
- XXH3 uses the widest vectors that the processor has.
- Outputs are still folded into the digest one by one. A fold for each run would make the digest depend on the slicing.

## The result

`replica_benchmark`, beside the build before these changes. Microseconds of CPU for each payment, in two or three runs.

| | before | after |
| --- | --- | --- |
| cold, one payment | 69 to 75 | 39 to 43 |
| cold, wide bodies, four replicas with 4, 2, 1 and 1 | 17.1 to 19.1 | 10.6 to 11.7 |
| cold, a batch of 40 | 5.4 to 6.3 | 4.1 to 4.8 |
| warm, with keys | 2.9, 4.1 | 2.2, 2.8 |
| an idle probe's memory, KiB | 167 | 178 |

The steps themselves were not changed. Warm, they wait for values to pass through the frame's slots, as [before](superinstructions.md). A guest that is woken by its own timer is not prefetched.
