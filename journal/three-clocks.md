# No calendar may age a key

**The problem.** A guest had one clock. At each new epoch it jumped to the calendar, taken as the second latest of the gateway's and the three seats'. Keys aged by it, and UUIDv7
stamps were judged by it. A machine that holds a gateway and a host has two of those four votes. When its calendar stepped two days ahead and its gateway took the guest over, a repeated
payment was charged again. Virtual time cannot go back, so every fresh UUIDv7 got 410 from then on. A controller's wrong calendar at deployment did the like with no vote at all.

The simulator had missed it. It stepped one process's calendar at a time, by 100 s at most, and none of its clients used a UUIDv7.

**Options.** Only the last was built.

| option | what is wrong with it |
| --- | --- |
| Keep one clock, with one vote for each machine | It mends the case that was seen. A cluster on one or two machines still charges twice, and a wrong vote is still for ever. |
| Move virtual time only by what monotonic clocks measured, and vote the calendar as an offset | It is safe for keys. But after a power cut nobody has measured the outage, or the idle hours before it. A guest that expires holds by `now()` would silently lose them, which it did not before. |
| Let virtual time cross such an outage by the calendar, and leave that part out of a key's age | It takes a second offset. If most calendars are ahead at the very moment when all three hosts have restarted, timers fire early. No key is forgotten. |

**The vote** picks the time nearest to the present setting that no majority of machines objects to. That one rule covers ties, clusters of two machines and silent seats. We first meant to count the
gateway among its machine's nodes. But the nodes of `tercet up` all have one label, and there a wrong gateway and a wrong host would tie with the two right hosts, so that a wrong calendar from the
deployment would stay. So a gateway votes only where no host of its machine has.

A time of day in a frame would make a slow host look behind, and would make all hosts look behind to a gateway that had been paused. So a host sends its calendar less its estimate of the gateway's clock,
which [delays do not move](following-the-gateways-clock.md). It rides in the frame's header, so pings keep it fresh for an idle guest.

**Forgotten UUIDv7s** were one number, the newest stamp dropped. With a calendar that can come back, that number could be left two days ahead, and refuse everybody for two days. It is now up to 64 spans, and
a span covers earlier time only once it has begun. What remains is that fresh keys are refused when real time reaches such a span, for as long as the span is. Bounded space cannot tell them from the forgotten ones.

**Numbers.** The simulator now makes whole machines' calendars wrong by one to thirty days, gives some clients UUIDv7s, and repeats old keys at the end of each run.

| seeds that fail | the old code | the new |
| --- | --- | --- |
| `wrong-calendar` | 138 of 200, nearly all for a refused fresh key | 0 of 1,000 |
| `all-calendars-wrong` | 111 of 200, of which 107 delivered a request twice | 0 of 1,000 |
| the usual mixture | 10 of 2,000 | 0 of 3,000 |

**A false alarm.** One new unit test got 400 for a fresh key, though no vote had moved anything. The test's stage gave its hosts the guest's spec before it had filled in the time of deployment, so their replicas lived
in 1970. No test had looked at a replica's calendar there before.

## A fourth way in for the calendar

Later the gateway began to date what it reads by the kernel's stamp, which is a calendar time. If the calendar was stepped forward between stamp and read, a frame seemed older by the whole step.
A new gateway adds that age to a seat's reading of the guest's clock. So a step of two days moved that clock by two days, every key expired, and a repeated payment was charged twice.

The simulator has no kernel, and the check of the promises shifts the stamps with the calendar, so neither saw it. An old script that steps only the process's calendar failed every time.
A fixed limit on a stamp's age would have left every smaller step. Instead a stream drops any stamp from before it last emptied its socket, which it knows by the monotonic clock. `test_calendars.py` holds that.
