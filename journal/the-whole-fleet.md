# The whole fleet, with the defaults

## The questions, written before the run

[A tenth](a-tenth-of-the-fleet-with-the-defaults.md) has run on separate machines, and [all 600 hosts](the-fleet-at-full-size.md) on one, at 100 requests a second. Neither answers these:

1. **Does one leader repair a lost machine, and a lost zone, under 1,000,000 requests a second?** A zone takes a seat from each of 2,000 guests, and the queue builds 96 at a time. The tenth had 140 to build, and the one machine had no load to catch up with.
2. **What are p99, the longest pause and a cold start at 2,000 guests,** beside `--release at-once`? With 75 gateways nearly every link carries one guest, so frames are no longer shared.
3. **Do replies per CPU-second stay within 15% of those at 60 hosts?**
4. **How many bits an hour does the meter count for honest guests,** and is any suspended, when one deadline serves a hundred unequal machines?

The size follows from the tenth's busy cores, tunnels included.

| machines | busy cores at the tenth's load, and at twice that | cores given | why so many machines |
| --- | --- | --- | --- |
| 100 with six hosts | 3.0 to 4.3, and 3.9 to 5.4 | 7, or 8 with a controller | The brief's 600 hosts |
| 75 gateways | 1.7, and 2.3 to 2.7 | 4 | The 50 that a zone leaves take 20,000 a second each. |
| 21 archivers | 1.0, and 1.5 | 3 | 143,000 a second for each set |
| 50 generators | 1.3, and 1.8 to 2.1 | 4 | At 30,000 a second each they sent 36 ms late. |

Two small runs come first. One has all 2,000 guests and 50 generators, lightly loaded, on 19 machines: do the scripts and the leader bear 250 clients that deploy at once? Its replicas need over 150 GB, which one machine here lacks.
The other is two minutes of 60 hosts, with the very build of the whole run, for question 3.
