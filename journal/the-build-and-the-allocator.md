# The build and the allocator

## The problem

Once a node's code and data are cold at each waking, how the program is linked and where its heap lies might matter more than [it had](small-gains-not-kept.md). Allocating was 8% of a host's profile.

Each variant ran in a cluster of its own, at the same time as the others: 21 hosts, 2 gateways and 50 guests at 7,000 requests/s of wide bodies, with the logs in memory. The machine was a 32-core AMD
virtual machine with a load of 30 to 110. Two copies of one build differed by 1%, and by more in the worst minutes. The figures are changes in CPU for each reply.

## The code

| | hosts | gateways | kept |
| --- | --- | --- | --- |
| `-fno-plt`, `-ffunction-sections` and `-z now` | +1, +2, +1% | -1, +1, +1% | no |
| and libstdc++, Abseil and libsodium linked statically | +1% | -1% | no |
| and OpenSSL too | -2% | -1% | No: its security updates must reach us without a release. |
| **the code in huge pages**, against the first row | **-3, -4, -4%** | **0, -2, -2%** | yes |
| static linking and link-time optimisation, on top of huge pages | -1 to -2% | 0 to -2% | No: 80 s of CPU for each link, and GCC 12 crashes unless debugging information is left out. |

`-O3` and a fixed load address were not tried. Cold code gains from being smaller, and a process that runs tenants' code should keep its random addresses. Profile-guided optimisation was not tried either. It had given 2 to 3%
together with link-time optimisation, and would compile everything twice in every `make`.

An earlier attempt at huge pages for code had lost. These are the file's own pages, which all the nodes of a machine share, in memory and in the caches. Aligning the segment is enough just after a
build, but not once the file has been read from disk again, so the program also asks for them.

With all of its code mapped so, each node's resident size grew by 5 MiB. So a linker script gathers the libraries that requests go through, which fit in one huge page. That cost the same CPU as mapping everything.

## The heap

| against glibc | hosts | gateways | a busy host's own memory |
| --- | --- | --- | --- |
| mimalloc, seven runs | -5 to +2%, mean -2% | -4 to -11%, mean -7% | +2.7 MiB of 21, and as much when idle |
| mimalloc on huge pages, five runs | -2 to -8%, mean -4% | -9 to -16%, mean -12% | +9 MiB |
| tcmalloc | -7, 0% | -9, -8% | +6 MiB |
| jemalloc | -4, 0% | -7, -4% | +3 MiB |
| glibc on huge pages, one run | +8% | -1% | +18 MiB |

Hosts are many, and must not grow. Gateways are few, and gain most. So gateways get mimalloc on huge pages, and hosts keep glibc.

One program cannot link two allocators, so `tercet gateway` executes itself again with mimalloc preloaded. A second program would have doubled the package and the link. Linking mimalloc everywhere had one more
fault: Debian's build is compiled as C, and we saw no way for its `operator new` to reach the handler with which the check of a module reports that memory ran out.
