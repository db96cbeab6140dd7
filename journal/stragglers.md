# Stragglers

[The attack on the second schedule](attacking-the-second-schedule.md) got 128 bits through one host in 144 s. The aim is no such key in an hour, with one host half as fast as the others and a tenant who deploys again.

One host tells log2 C(*E*, *n*) bits, where another seat is late in *E* steps and *n* of those slip. The rule of a tenth limits *E*, which hardly matters: one slip among a thousand steps is ten bits.
It is *n* that must be small, about eight an hour. But honest guests on noisy machines slip 56 times an hour, three times in four with one seat on time. So most of the work was in telling the two apart.

## Which slips count

These were reasoned about, and only the last was built.

| a slip counts if | why not, or why |
| --- | --- |
| one seat was on time | Most honest slips are of that kind. |
| the guest had computed for more than the head of a step, by its own clock | The guest chooses what its clock charges. Under 2 ms of slow code can take 5 on a fast host with no overrun, and 10 on a slow one. |
| the late seat is late in most steps that are as heavy | The guest can add steps that are heavy by any measure, and just too light to be late. |
| **the step would have strained a slower host, and the late seat nearly always trails the punctual one in such steps** | See below. |

The strain is measured in real time, by the seat that was on time. That host has neither the neighbour nor the stall. It runs the meter for overruns a second time, as if it were a third as fast.
So a guest whose hosts are three times as fast as its clock is never strained, however much it computes. An entry of 128 KiB is a load too.

Steps in which the two seats finish together count for nothing. To hide, a guest would have to make its slow host win.

## What it costs the guest

We began with replacement alone, and with a list of hosts that a tenant is kept off. But a cluster may have no spare host, and the next host may be as slow.
And replacement alone did not do: with spare hosts, and a receiver that gets its lucky hosts again at each deployment, it lost a seat for each of 30 digits and had 128 bits after 223 s. So we wanted a limit that does not depend on placement.

| option | why not, or why |
| --- | --- |
| Charge such a slip thirty times | It is inherited already, and covers every kind of load. But an honest guest on an uneven cluster would be suspended by its third. |
| Keep the rung for an hour | The attacker computes for longer, and has a digit for each rung. |
| Cut a sixth of the speed, and let a new deployment inherit that | A sixth comes back in two minutes, which is thirty digits an hour. |
| **Halve the speed for each such slip but the first, and pay one off in 20 minutes** | It removes the cause, so it stops by itself: a guest that needs under a third of its hosts' time is not strained. An honest guest's first has its seat replaced, and slows nothing. |

Only the last was built. With it we did not build the list of hosts, which would also have let a tenant steer itself. The debt is the tenant's and not a share's, or each of a hundred shares could be brought to the same hosts.

Even the first is charged as a slip, because it shows in how long the second lasts. That adds one size to the table, and one bit to the bound.
The rule replaces no other. A light guest's late seat needs the rule of a tenth, and a guest that overruns on all its hosts has no straggler.

## The attack, tuned again

Its first answer to a halving is to deploy again with twice the `--mips`, up to what a quota allows. Then it waits for its speed to come back. Since it has so few slips, its digits have 10 to 14 bits, and it uses up its ration of replacements instead of hiding from the rule of a tenth.
Our first retuning got nothing at all with a slower core and spare hosts. That was the tuner's fault, which gave a recipe up when its seat was moved.

Bits of the key that were exactly right after a simulated hour, with two seeds for each of the first four rows:

| the slow host | spare hosts | bits | without the halving |
| --- | --- | --- | --- |
| busy | yes | 43, 43 | 128 in 223 s |
| busy | no | 56, 56 | 128 in 200 s |
| slower core | yes | 43, 43 | |
| slower core | no | 43, 20 | |
| the same, with a first digit of 13 bits | no | 54 | |
| the same, with 12 bits, and clocks four times as fast as a quota allows | no | 79 | |

The second seeds and the last two rows are from just before the tuner came to prefer a recipe whose clock it can double. The last row stands for code that is four times slower against its clock, which is worth two more halvings. Through two hosts the attack still gets 256 bits in 262 s.

Three honest guests at 9,000 requests/s for a minute, on one machine with a load of 80, had no seat replaced. They had no slips either, so that shows little.

## What is still open

We built none of these attacks. [A fresh attacker](attacking-the-stragglers.md) later built the first, and measured the last.

- **Large bodies as the load.** The straggler is replaced, but a slower clock would not help, so the guest is not slowed. With no spare host, or with luck at each draw, only the budget limits it.
  The same goes for a load that neither the stopwatch nor the entry shows, and for late saves and late medians, for which nobody is blamed.
- **One bit for each deployment.** A slip in a guest's very first loaded step has no earlier step to be judged by. At three or four slips for each deployment, that is worth at most about 74 bits in the first hour.
  An attacker who added that to the long frames might reach 128.
- **Noise.** A guest can always wait for another seat to be late by chance.
