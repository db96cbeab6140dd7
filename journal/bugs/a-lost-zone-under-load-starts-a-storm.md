# A lost zone under load starts a storm

This is open, and has no test. It has been seen only on 196 machines, in both runs that could have shown it.

**Who found it.** The author of [the whole fleet's run](../the-whole-fleet-at-its-limit.md).

**How it shows.** 2,000 guests had about 955,000 replies a second when a zone was cut off. The rate was back after 8 to 12 s. From 15 s it fell to about 400,000, and stayed there until the run ended. Some guests had no reply for 54 s. With tries of 2 s and half of the load, 20 to 30% was served.
The leader moved 668 guests from live gateways that said they could not reach their hosts, and replaced 937 healthy replicas. No reply was wrong.

**The likely cause,** which we inferred and did not show. The fall begins as the clients' tries of 15 s time out and are sent again. Two thirds of the gateways then carry all of the load, and what is passed on crosses two of them. Their machines had 3.4 of 4 cores busy or stolen. A gateway that is so far behind takes its hosts for lost, and each move or rebuild adds to the load.
Two thirds of the highest rate is about 730,000 a second, so part of the fall at the peak is plain overload. That does not explain the run at 500,000.

**What to try.** A gateway should not blame its hosts for its own lag, and the leader should not move guests between gateways that are all behind. A rehearsal needs many gateways, with little CPU for each.
