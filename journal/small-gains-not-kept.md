# Small gains, not kept

After [offers](proposing-in-advance.md) the profile was flat again. One run differs from the next by 10% on our machines, as their neighbours come and go, and that had hidden
or invented every small gain so far. Link-time optimisation of the whole program seemed to give 19%, 18% and 3% in three alternate pairs.

So we ran two half-size clusters **at the same time**, one of each build. Both then meet the same noise, and repeats agree within about 1%.

| change | uneven | busy | why not |
| --- | --- | --- | --- |
| Link-time optimisation of the request's way, `-fno-plt`, and a prefetch | +0.6%, -0.7% | +1.5% | Nothing, for a slower build. The whole program was not tried in this way: GCC 12 crashes on it unless it leaves out debugging information. |
| mimalloc | +4%, +3% | +2% | 7% more resident memory under load, and idle hosts are near their bound. It can be preloaded. |
| Huge pages for the heap | 0%, +1.5% | +1% | |
| glibc without fast bins, or with a larger cache | 0 to +0.5% | | |
| XXH3 in place of SipHash for a request's fingerprint, and a batch's keys prefetched together. The build also had [the log's changes](what-stalls-the-log.md). | -0.7% | +1.2%, +1.7% | A weaker hash and a new snapshot format, for that. |

`malloc` is 7% of a host's profile, and we expected to win most of it. The likely reason that we did not: it is where a cold line is first touched, and with another allocator something else touches it.

## Not built

About 40% of a busy host's page faults come from the fresh buffer that each snapshot gets: about 20,000 a second under the busy load. Keeping those buffers would save under 2%,
even at 12 us a fault, and idle hosts have no memory to spare.

The payments guest spends most of its instructions checking JSON. A host function for that would save perhaps 5 us of 55 to 75. But it would move the benchmark's own work out of
the guest, and have hosts parse hostile bytes in native code. A faster Tercet should be faster for any guest.
