# A storm left guests paused

Script: `storm-leaves-a-guest-paused`, `storm-holds-up-a-failover`. Found by: the audit of commit 9f02c04a.

**How it showed.** With a few hosts short of CPU, a guest that had one seat among them stalled for 6 to 22 s, while healthy hosts stood idle. One tenant could bring that about.

**Cause.** In [a storm](../storms.md), a seat that was down on a live, strained host was left to catch up. That rule had stopped a collapse, but its guest is paused meanwhile.
And one tenant was believed of any host that showed strain, although a tenant can strain the hosts of its own guests.
After 30 s, one seat a second was repaired, in the order of guests' ids. A test then showed the oldest tenant taking every one of those repairs.

**Mend.**

- A seat sits out a storm only while its guest serves.
- Builds are bounded by where they go. In a storm a learner goes to a host with headroom. If there is none, or that is building two already, the build is paid from its tenant's own rate.
- Where there are several tenants, all the hosts that only one accuses count as one fault, and guests on rungs make a storm only with two tenants' votes.
- Tenants take turns at the repairs of a storm that lasts.

The third point had a consequence. Without a storm, the attacker's slow seats looked for room, and moved the victim off its hosts. So a tenant that alone accuses many hosts moves nobody for the first 3 s of a stall.

The first script's longest silence is now 0.1 s, and the second's victim does not pause.

**Tests.** `ReplacementPolicy.HoldsBackOnlyWhatCanWait`, `.BuildsInAStorm*` and `.MovesNoOtherGuest*`, `AStorm.MovesOnlyTheSeatsThatGoDown*`, `Accusing.AmongSeveralTenants*` and `.OneTenantsGuestsOnRungs*`, and `Tenants.TakeTurns*`.

**Cost.** A cluster that one of several tenants overloads has no storm, so that tenant's slow seats are replaced at its usual 10 a second. The two storm benchmarks still recover, with no change of gateway. Each ran once, on four cores of a busy machine:

| | replicas begun | replaced | longest stall |
| --- | --- | --- | --- |
| `flood-and-recover`, before | 60 | 12 | 4.3 s |
| now | 57 | 10 | 4.1 s |
| `hiccups --seconds 48`, before | 64 | 0 | 1.3 s |
| now | 116 | 0 | 1.3 s |

A tester then ran each twice on three busy cores. `flood-and-recover` began 65 and 51 replicas, against 57 before, and its longest stalls were 3.5 and 3.7 s, against 4.2.
`hiccups` replaced 6 and 7 seats, where it had replaced none, and its longest stalls were 1.8 and 1.3 s, against 1.3. So a hiccup that pauses a guest can now cost a sound host its seat.

That was traced later, in runs that replaced 8 and 13 seats where commit 9f02c04a replaced none. All came in the hiccups of two machines, and nearly all were plainly of guests that had lost two seats at once.
The cause is not this mend but [that of two hung seats](two-hung-disks-look-healthy.md): such a guest saves nothing, and after 0.9 s its gateway gives up the second seat, so that the first can be swapped.
Two seats that stop for 1.4 s cannot be told from two that stay away, in time to replace both within 2 s. So it stays. `flood-and-recover` then began 49 replicas and replaced 4, changed no gateway, and recovered.
