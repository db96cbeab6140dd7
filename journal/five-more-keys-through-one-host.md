# Five more keys through one host

Scripts: `key-behind-a-start`, `key-by-a-pause`, `key-by-a-reset`, `key-by-overruns`, `key-under-the-strain`. Each is now a story of the simulator, under that name.

Found by: a tester who attacked [the mend of large bodies](a-key-behind-large-bodies.md). That mend held, at 30 bits in an hour. These five did not need it. All stay inside the published bound.

## Behind a start: open, and one of its two causes is mended

**How it showed.** The receiver computed for 1.6 s before it took its first request, which left a host that is half as fast far behind. A neighbour on a second host then chose which step slipped, and the receiver was deployed again. That carried 128 bits in 592 s.

**The causes.** The work of a start or an upgrade is no overrun, and so it was not timed at all. Its steps counted as light, and no seat was blamed.
With that mended, the key still came in 3,095 s. A slip that spends the budget suspends the guest, and its blame waits for the end of that. The tenant stopped the guest first, and the blame was forgotten.

**Mended.** A blame that waits is now in the debts that the guest leaves to its tenant. `ScheduleTest.ABlameThatWaits*` shows it.

**Tried, and undone.** With that, and a start's work counted towards the guest's strain, the attack got 20 bits in an hour with each of four seeds.
But then an honest guest that fills 100 MiB at its start had a sound seat replaced 0.2 s after its deployment, on a busy machine, which made another deployment fail. Hosts differ by chance in how fast they hand out fresh memory.
Blaming only for a slip that comes after two seats have finished the start might avoid that, and has not been tried. So `sim.open-bug.key-behind-a-start` is expected to fail.

## The other four are open

Each has a test among `sim.open-bug.*`.

| story | what it needs | 128 bits after | the cause, and what was tried |
| --- | --- | --- | --- |
| `key-by-a-pause` | The sender pauses its host for 2.2 s. No spare host has room. | 178 s, also on real processes | A seat that is 2 s behind is down, and delivery then pauses. So one host chooses when. To go on by two equal proposals would end this, but no input may be timed by two replicas. |
| `key-by-a-reset` | The sender has its host's links reset. | 138 s | The same, since a seat whose link closes is down at once. Giving it the 2 s of a silent seat would help where there are spare hosts. That has not been tried. |
| `key-by-overruns` | A core that is half as fast, no spare host, and a sender that makes the receiver's work 1.6 times as dear on its own. | 272 s | The tick on which two overruns slow the guest shows. In a trial such a slowdown began only on a multiple of two minutes, and this attack got no bit. It is not in the code: it changes what three tests and the schedule's documents say, and nobody has attacked it. |
| `key-under-the-strain` | A host that is a quarter as fast. | 411 s | A step counts as loaded if a host a third as fast would be behind. A higher factor only moves that edge, and has more honest guests blamed. |

Nobody has shown that a mere guest can pause its host for 2 s, or reset its links. But [the threat](../docs/timing.md#the-threat) allows both.
