# Attacking the second schedule

The aim was that one shared host carries no key of 128 bits in an hour, even if another of the receiver's hosts is half as fast. **It is missed.** The second schedule makes the attack about
fourteen times slower in the simulator, and does not stop it. Whoever wrote this had no part in building the schedule.

## One attack, for real processes and for the simulator

The first key attack was a script with hand-picked numbers and a Reed-Solomon code. Two things had to change.

- **It must tune itself**, or a miss would say only that the numbers were for another design. It gauges the hosts, and then bisects on the receiver's work: with too little no slot is late, and with too much the first one is.
  It does so for six ways of fitting that work into the receiver's own time, and takes the one that gives most right digits for fewest slips.
- **It needs no code.** The threat is a sender that cannot speak, not one that cannot listen. So it is told what was heard, and mends its own errors. A frame then ends at its slip, which halves it,
  and the next waits for the hold to end without knowing the rule for holds.

The simulator's guests took no time in proportion to their work, so nothing ever overran there. Now each piece of 20,000 instructions can have a cost, which the host's stopwatch shows.

## What it got

Seconds until so much of the key was exactly right, without the two or three minutes of tuning.

| schedule | hosts shared | the slow host | | 128 bits | 256 bits | deployments |
| --- | --- | --- | --- | --- | --- | --- |
| first | one | slower core, or busy | simulated, 4 seeds | 11 to 42 | 26 to 71 | 2 |
| first | one | 88% as fast, on a machine with a load of 25 to 65 | real, 1 run of 90 s | 62 | 212 bits by its end | 3 |
| second, before late seats were replaced | one | slower core | simulated, 4 seeds | 133 to 157 | 298 to 357 | 8 to 15 |
| second | one | slower core | simulated, 3 seeds | 514 to 725 | 1,932 to 2,123 | 35 to 37 |
| second | one | slower core, and no spare host | simulated, 1 seed | 217 | 520 | 8 |
| second | one | busy, and the receiver does not hide it | simulated, 2 seeds | 178, 184 | 414, 424 | 6 |
| second | one | busy | simulated, 3 seeds | 144 to 157 | 363 to 395 | **1** |
| second | one | a busy loop on its core | real, 1 run | 85 bits in 437 s, when the run ended | | 6 |
| second | two | slower core, or busy | simulated, 4 seeds | 86 to 101 | 240 to 261 | 1 |
| second | two | a busy loop on its core | real, 1 run | 96 bits in 300 s, when the run ended | | 8 |
| second | none | busy | simulated, 1 seed | no slip in an hour | | 1 |

The second, third, fifth, sixth and last rows are from earlier forms of the attack. The real hosts had one core each of one shared machine, and kept their logs in memory.
In the real run through one host, half the frames were silent, 19 of 22 digits were right, and a seat was replaced three times. That made 0.20 bit/s, and 23 bits in the best minute.
The tuning is coarse on real machines: in the run through two hosts, the work that it chose was heard in only 19 frames of 71. So the real figures are a floor.
The attack waits out every hold. One that stalls two hosts for longer each time could climb the rungs instead, and the design's own estimate for that is 16 s. We did not build it.

## Why it still works

**A busy host shows no overrun.** The meter adds up only the time inside a replica's own slices, and at most 1 ms of each. That is right for its purpose, since waiting is not the guest's fault.
But a host that is half as fast because of any other load is late all the same. That load need not be the attacker's, or know anything.

**A tenth of the steps is a share that the guest controls.** The receiver asks for no work in every tick, and plays at most 225 slots a minute. Its slow seat is then late on under 9% of the steps, and stays.
It hardly slows the attack, which spends most of its time waiting out holds anyway.

**Deploying again gives the speed back.** Where the slow host's core is slower, the receiver overruns there, and a late step confirms that. But a sixth of the speed is lost only after the digit has been heard, and the next deployment is not slowed.
With three slips for a deployment and two for a digit, the budget still pays for nine bits every 100 s.

**Replacing late seats is rationed, and the tenant can use up the ration.** It is eight at once and then one in ten minutes, and in 35 deployments the attack noticed only six moves. A tenant that has also used up its draws is deployed on the hosts of its last guest.

**The head of a step is no limit.** We expected the attack to work inside the first 2 ms, and there it got nothing in the simulator, probably since enough work to be late overruns on the fast hosts too.
The tuner found a better place by itself. Work that ends just before the head of the *next* step has 10 ms of the guest's time and is due after 20. Only 8 to 11 ms of it on a fast host is then late on a slow one, and no overrun on either fast one.

## What might close it

None of these was built then. [Stragglers](stragglers.md) says what came of them.

- **Count slips, and not steps.** Every slip of this attack has one seat on time, and the same two late. Replace those two after a few such slips, outside the ration: the slips pay for the draw. A lucky place would then be worth a few digits.
- **Let the slowdown outlive a deployment**, as the debt does. That ends only the attack on a slower core, and not all of it, since a sixth comes back every two minutes.
- **Keep a guest off hosts that are slower than its clock.** A host measures its speed when it starts, and now only warns. That, too, does nothing about a busy host.

## The measured deadline

**One tenant can set it for all.** A guest votes only for 30 s after each 256 steps, so one that gets a request a second votes an eighth of the time. Among quiet guests, a single busy tenant is the median.
On a new cluster with two tenants at one request a second, a third sent seven bodies of 1 MB at once, twice a second. Within 9 s all three had a deadline of 25 ms and not 12, and one of them shared no host or gateway with it.
With empty bodies it stayed at 12. That costs honest guests latency. It is also a channel to every guest, of at most four bits in five minutes once the cluster is old, which the bound counts.
A quiet guest's last window could keep its vote until the next is full, and the deadline could stay as it is while fewer than three tenants vote.

## What we read, and found nothing in

We followed each way in which a host's pace reaches a guest or its clients, and looked for one with no entry in the table of slips, or with more sizes than its entry.

- A hold's length, the throttle, and the return of lost speed follow from the slips and the arrivals alone.
- `Progress::reached` moves only the frontier, which is looked at on ticks. An output that comes after its step was settled is a slip.
- Slips that wait for their step are charged before it leaves, and the release stops at that step if the charge suspends the guest.
- One host's overrun can decide whether a late step is followed by a slowdown. That is a bit from one host, but it is charged as a second slip.

This was reading, and no proof. We did not attack the acknowledgements' gate, late medians, or a failover, and did not try large bodies as the receiver's work, whose cost no overrun shows either.
