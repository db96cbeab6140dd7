# Attacking the stragglers

Someone who had not built [the rule for stragglers](stragglers.md) attacked it, and the measured deadline. Times are simulated, so the machine's load has no part in them.
The sender pauses its hosts, which the threat allows, and so needs no tuner. An honest guest of another tenant keeps the deadline at 12 ms.

## A key behind a backlog: mended

The seat that is on time says whether a step was loaded, and it remembers a strain for 150 ms at most. So the receiver computed for about 0.9 s, which left its busy host further behind than that.
It waited until the quick hosts had forgotten, and then took light requests, in which the sender chose one of 33 ticks. Nobody was blamed. With no spare host, two seeds had 128 bits after 87 and 93 s, and 256 after 244 and 263 s.

A longer memory would only have moved the edge. Now a late step has the load of any earlier step that a seat has yet to complete, which the gateway knew already. The same attack gets 10 bits in 400 s.
It was not tuned again, but its slips are now those of the key attack, which then got 31, 56, 43 and 43 bits in an hour. With spare hosts the backlog had got nothing: the seat was replaced as slow, 32 times in 400 s, and none of those draws is rationed.

## A key behind large bodies

This has been [mended since](bugs/a-key-behind-large-bodies.md).

Hosts log a MiB in 6 ms, and the slow one in 12. Those costs are chosen, and not measured. Each slot has a body of 1 MB.

| a slot lasts | digits | spare hosts | 128 bits | 256 bits |
| --- | --- | --- | --- | --- |
| 128 ms | 6 bits | no | 142 s | 366 s |
| 64 ms, which is just inside a guest's bandwidth | 6 bits | no | 101, 101, 102 s | 274, 282, 285 s |
| 64 ms | 6 bits | yes, but each deployment gets the lucky ones | 418, 420 s | not in 600 s |

With spare hosts each digit cost a seat, 24 in ten minutes, where the ration has nine draws. We left both as they are, after reasoning about these:

| option | why not |
| --- | --- |
| Halve the speed for large entries too | The guest need not run for its hosts to log. It would only punish honest uploads. |
| Take a straggler's replacement from the ration | The attacker would use the ration up first, and then keep its slow seat. It would need luck once, and not for each digit. |
| Halve the guest's *bandwidth* | That removes the cause, and is what we would try next. It is a new mechanism. |

Since then a large entry's step has become due 8 ms later for each MiB, and that attack gets nothing. It was tuned again: three bodies in a row leave the slow host far enough behind.
That has 128 bits after 149 s, or after 228 s with spare hosts. A host that takes 24 ms needs only one body: 103 and 149 s. Each figure is from one seed.
A repeated blame could double that allowance, as it halves the speed. But an attacker would answer with more bodies in a row, and we did not build or attack that.

## A rush through two hosts

Each pause is just longer than the present deadline, so each slip climbs one rung and makes no late median. At a wait of 256 ms the sender lets the hold run out, and starts again.
Digits of 6, 7 and 8 bits had 256 bits after 56, 50 and 51 s. Climbing on to a wait of a second took 50 to 55 s, and to the top over 60. Four seeds gave 50 to 58 s.
The 16 s that had been estimated is when the count of slips first *allows* 256 bits. We found no code that comes near it.

## On a record of noisy machines

The record has 1.8 million steps, 4.7 hours in all, from ten virtual machines under the first schedule. Today's rule gives it a deadline of 27 ms, and 50 slips an hour. What follows is a model played on it, which replaces no seat.

**Honest heavy guests.** We took every step to be loaded, as it is for a busy guest whose work takes over a third as long as its clock charges. Such a guest pays off three blames an hour.

| a seat is blamed if it trailed in | blames an hour |
| --- | --- |
| three quarters of the last 64 steps in which the two were apart, as built | 22 |
| the same, with a neighbour that delays one host by 3 ms, or by 10 | 38, 70 |
| three quarters of the last 256 | 23 |
| three quarters, counting only steps in which it was late | 25 |
| 15 in 16 | 11 |
| all | 5.6 |

No threshold gets under three, so we changed none. The halving does stop by itself, once the guest needs under a third of its hosts' time. Until then the rule takes noise for an attack.

**Noise as the other late seat.** With one host silenced in a random 9% of all quarter seconds, there were 88 slips an hour inside those, and 39 outside. That is about 200 bits an hour, if the slips are independent.
The receiver is light, so nobody is blamed, and the rule of a tenth is not reached.

**Quiet guests vote short.** With few steps, a guest's 99th percentile is only its slowest. The median vote from 4, 10, 30 and 100 steps drawn at random was 11, 16, 24 and 31 ms, against 26 from 256 in a row.
So where most tenants have under some 30 steps in five minutes, the deadline is too short for the busy ones: at 17 ms they slip 234 times an hour, and the budget is 180.
Asking for 30 steps would mend that, but lets one busy tenant among quiet ones choose for all. We left it.

## Replacement first

Those 22 blames an hour made us change the order of the remedies. A seat's first blame now only has it replaced, and the debt grows only when the same seat is blamed again.
The replacement comes from the ration after all, since otherwise blames that cost nothing would be free draws. That makes large bodies with spare hosts a little easier: the attacker spends the ration, and keeps its seat.

A new deployment on the same hosts would have a first blame again. So a stopped guest bequeaths its latest one, as if it had been charged when it happened. Counting it from the stop would have let the time of a report show in the heir's speed.
The heir can see it, so the first blame is still a slip, and the bound has one more size: 1,499.6 bits.

The key attack then got 43 to 70 bits in an hour, in seven seeds, where it had got 20 to 56. We did not play the record again. Its 22 blames are more than a small tenant's six draws and three refills an hour, so this helps for good only if a new seat is blamed less than the old one.

## The tests

The attacker from before the rule gets 10 to 16 bits in an hour against it, in four seeds, so the retuned one is the stronger. Without the halving, the six-minute test fails after 200 s.
`same-slips` had never made a straggler, in 100 seeds. `same-slips-with-a-straggler` does in 82 of 100, and in 11 both runs have the same slips to the end, through a halving.

The control through two hosts sometimes got only 196 bits in an hour, from 15 frames. The fault was the attacker's: it took any halving for the lasting one of stragglers, though a new deployment is rid of one from overruns, and so chose frames that take minutes.
It now counts only a halving that a new deployment shows. The seed that failed has 256 bits after 1,674 s, since each digit there still costs a deployment.
