# Keys that still come through one host

Scripts: `key-by-a-pause`, `key-by-a-crash`, `key-far-under-the-strain`, `key-behind-a-start` and `key-within-a-start`, which are stories of the simulator. Each has a test among `sim.open-bug.*`.

Found by: a tester, for the first and the fourth. The fifth is a relative of the fourth, and the others are what [two mends](five-more-keys-through-one-host.md) leave. All stay inside the published bound.

| story | what it needs | 128 bits after |
| --- | --- | --- |
| `key-by-a-pause` | The sender pauses its host for 2.2 s. No spare host has room. | 178 s, also on real processes |
| `key-by-a-crash` | The sender kills its host, or has it refuse links. Spare hosts do not help. | 135 s |
| `key-far-under-the-strain` | Another host is a sixth as fast. | 403 s |
| `key-behind-a-start` | Another host is half as fast. The receiver is deployed again and again, and computes for 1.6 s at each start. | 592 s |
| `key-within-a-start` | The same, but it is heard during the start, in the times of 202s. | 592 s |

Nobody has shown that a mere guest can pause its host for 2 s, or crash it. But [the threat](../../docs/timing.md#the-threat) allows it to pause that host, and to cut it off.

## A host that goes down

**The cause.** Delivery must stop while a seat is down, since no input may be timed by two replicas. So one host chooses a moment that the guest sees, and that is worth 9 bits or more.
To stay under 128 bits, a guest could have only about six such pauses an hour. But a host that fails and is repaired looks just the same.

| option | why not |
| --- | --- |
| Charge a step that waited for a decision as 60 slips | Tried. The attack got 18 bits in an hour. But honest guests were suspended after faults that had been repaired: 10 of the simulator's first 149 seeds failed. |
| Keep the seat out for 20 minutes, once it has gone down a few times | With no spare host that is a pause of 20 minutes, and delivery must resume by itself when the host is back. With spare hosts the sender follows the replica. |
| Call a seat down only on a coarse grid | It would need to be 30 s or more. For so long inputs would be delivered with a seat that is known to be dead. |
| Give a host that refuses links the 2 s of a silent one | That should end the crash where there are spare hosts. But it too delivers inputs with a seat that is known to be dead. |

Only the first was built.

## A very slow host

**The cause.** A slip is blamed only if the guest's work would have strained a host a fifth as fast. The receiver stays under that, and is still late on a slower one.
Without such a limit, light guests would be halved for their hosts' noise again and again, since halving would never end their blames. Each move of the limit [costs more honest guests](five-more-keys-through-one-host.md#under-the-strain).

## A heavy start

**The cause.** The work of a start or an upgrade is not timed, so it can leave a slower seat far behind, and no slip is blamed on that. But an honest guest that fills its memory looks the same, since hosts differ by chance in how fast they hand out fresh memory.

| option | why not |
| --- | --- |
| Count a start's work as any other | Tried. On a busy machine, an honest guest that fills 100 MiB had a sound seat replaced. |
| Time it apart, blame a seat that it leaves alone behind, and let a first such blame cost no seat | Tried. The attacks got 20 bits in an hour, and 10 in twelve minutes. But [upgrades cut an honest guest's speed](upgrades-slow-an-honest-guest.md) to as little as 0.8%, so it was undone. |
| Blame only once two seats have finished the start | The same key is heard during the start. |
| At most one blame for each start or upgrade | Not built. First blames are left to the tenant, so a few honest heavy starts in a row would still halve its next guests. |
