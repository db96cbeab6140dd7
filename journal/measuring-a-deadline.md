# Measuring a deadline

The right deadline depends on the operator's disks and network, and on how bad things get when a neighbour silences one host. To find out by slowing hosts
would harm live guests. But a gateway hears from all three seats when each has completed a step, so it can work out what any two would have given.

## What to count

We considered three things, and built the last.

- **Traces.** They hold every copy's arrival, but recording costs CPU on every node and must be switched on.
- **A histogram of lateness.** It is the cheapest, but it counts late steps and not slips. One stall of 90 ms is 16 late steps at a deadline of 10 ms, and one slip.
- **Slips at sixteen deadlines.** Each keeps the moment until which its last slip lasts, and steps that begin before then are part of it. A step that takes 3 ms looks at two of them.

It works on steps and not on requests, so it is always on. With three guests at 1,000 requests/s each, its functions had 0.17% of the gateways' 21,938 samples in `perf`.

## Whether it predicts

At a guest's own deadline there is a true count to compare with, and the command prints both. Three probes ran on seven hosts, all on one machine that was busy with builds.

| run | predicted at 10 ms | real late steps | recommended |
| --- | --- | --- | --- |
| 60 s | 54 | 43 | 30 ms |
| 120 s | 53 | 51 | 30 ms |

It errs towards more, as it should, since it leaves out the up to 2 ms of a release's place in the tick. The figure for a silent host has no true count on a live cluster.
A test on the simulator's fakes covers that: five hiccups of one host cause no slip and predict five, and with another host slowed they cause five.
That test first gave 4 and 3. The fakes draw a job's length between a quarter of its setting and all of it, so some of its hiccups were not hiccups.

On one machine a silent host adds little, 720 slips an hour against 570 at 10 ms. We take it that most stalls there hit all processes together. It has not been run across machines.

## The picture

The first plot capped the leak at the bound, since the ladder does. On this machine that drew a flat line up to 20 ms, which said nothing. It now shows what the
slips could tell if there were no budget, with the bound as a line across it.
