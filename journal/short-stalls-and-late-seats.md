# Short stalls, and late seats

One host can decide a slip only in a step in which another is late. So all three seats must be kept on time. But each replacement is a new draw of hosts, and costs a build.
The controller had it the wrong way round: it replaced seats that had stalled once, and kept those that were 20 ms late on every step.

## One stall

On ten noisy machines with no faults, 21 healthy replicas were replaced in three minutes. We have no packet traces of that run, so the cause is a guess that fits: TCP sends a lost packet again
after 200 ms, a seat was called slow at 150 ms, and its learner was added 50 ms later. Once added, a learner was always promoted, even if the seat had long recovered.

| option | why not, or why |
| --- | --- |
| Call a seat slow only at 750 ms | A seat is down at 2 s, and its guest then pauses. This would take 0.6 s from every build, and leave 0.25 s where the controller waits a second because it doubts the gateway. |
| Only give the learner up if the seat has recovered | A small guest's learner can be ready before a stall of 400 ms is over. |
| **Build at once, and swap only when the trouble has lasted** | It takes nothing from the time to build. A short stall still costs a build, as it did. |

The first two were reasoned about, and not built. The gateway holds the swap back until the seat has been slow for 600 ms, which outlasts a packet that is lost twice. The controller gives up a learner whose seat votes again.
A host that stalls again and again would escape both, so stalls add up, and time in which the seat keeps up makes up for only a tenth as much.

One guest at 300 requests/s on ten hosts of one loaded machine, with a seat's host stopped by a signal, three times for each length:

| stopped for, ms | 250 | 450 | 650 | 900 |
| --- | --- | --- | --- | --- |
| replaced by 9deb3af | 3 | 3 | 3 | 3 |
| replaced now | 0 | 0 | 0 | 3 |

The guest never paused.

## A seat that is often late

The gateway already measures when each seat completes each step. A seat that alone missed the deadline on over a tenth of a minute's steps is reported as late, and so is one that has just overrun.
With 25 ms added to one host's syncs, its seat was replaced after 59.6 s, with no pause. Before, it would have stayed, since it never lags by 150 ms.

- **Late is a flag, and not a state.** A state other than voting counts as an accusation for as long as it lasts. A few tenants with late guests would then make a storm, in which nobody's slow seat is replaced.
  So a late seat accuses its host once, when it is given up. That is enough to keep the next replica off the host that has just been emptied.
- **It is rationed**, since a guest can be late at will: see [deploying earns nothing](deploying-earns-nothing.md). For the same reason, nobody else is moved to make room for it.
- **A guest that has just been slowed keeps its seats.** Two hosts agreed that the fault was its own.

## A host that is too slow

Every busy guest would be late on it. So a host runs a small module for 8 million instructions when it starts, and warns if its best million ran at under twice the default clock.
The factor is the least by which [large programs](large-programs.md) are slower than small ones. It is a warning and not a refusal, since quiet guests do well on such a host.
