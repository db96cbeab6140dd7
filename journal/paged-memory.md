# State is hashed and saved by dirty page

## The problem

Replicas compare a hash of their whole state every few seconds, and save what changed. A guest has up to 64 MiB
of state, and changes little of it. One machine may hold 6,000 replicas, most of them nearly empty.

## Options

Weighed on paper.

**Finding what changed.** Write protection costs a signal for each page, and splits mappings, of which Linux
allows a process 65,530 by default. Soft-dirty bits are cleared for the whole process at once. So the interpreter marks a byte in a map
at each store: two, in fact, since a store may cross pages.

**The hash.** A Merkle tree would say which page differs, but a wrong replica is rebuilt whole, so nobody asks.
A sum of the pages' digests is updated in constant time and needs no order. A page of zeros adds nothing, so the hash is
the same whether a page was never touched, cleared again, or left out of a snapshot.

**The digest.** XXH3-128 under a secret derived from the guest's seed. It is not cryptographic. We rely on the tenant seeing
neither the secret nor any digest. A collision would hide a change to one of that guest's own pages from its snapshot.

## Figures

From `replica_benchmark`, on a shared machine. An idle probe is 149 KiB. A snapshot after 10,000 payments is 1,465 KiB and
takes 0.4 ms. A scratch loop that made a 128 MiB memory and an instance of the probe, committed and freed them took 14 to 20 µs a turn.

Restoring writes to fresh pages, so it faults on each. Asking the kernel for each run of pages at once
(`MADV_POPULATE_WRITE`) helped, though the machine was busy. These are the medians of three alternating runs, in ms.

| | a fault for each page | one call for each run |
| --- | --- | --- |
| 64 MiB | 65, 71, 51 | 54, 67, 38 |
| 106 MiB, with a full key table | 189, 160, 176 | 121, 189, 95 |

## What it does not do

A bit that flips in a page nobody writes would never reach the hash. `scrub()` rereads clean pages for that, and asks
`mincore` first, so that it does not fault in the untouched ones.

The first touch of a page costs the host a fault, and the guest one instruction. A guest that strides through fresh memory
therefore makes its slice longer than its count suggests. That is bounded by its memory limit, and is paid once.
