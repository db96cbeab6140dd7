# The key on real machines

The key attack was tuned in the simulator. On noisy virtual machines it heard nothing under the second schedule, and an hour of that would have "held" the claim. [timing.md](../docs/timing.md) has the results once it could hear.

## Why it was deaf

| cause | how we knew | cure |
| --- | --- | --- |
| It took any reply that was 5 ms late for a slip. So all work looked too heavy, and it settled on 2 ms. | Its tuning said "0 right and 2 wrong, for 0 slips". | A slip keeps its rung, so it asks for late replies in a row. It heeds single ones only where it hears nothing that way, as under the first schedule. |
| Its longest work, of 18 ms, suited a deadline of 12 ms. These machines measured about 25. | No slips at all, or overruns. | It tries work of up to 34 and 50 ms. The first recipe that worked had 35 ms. |

Two more faults would have bent the trial. The sender took the spare hosts, which kept the receiver off them. And the honest bystander shared a host with the sender, where it could be held up and lengthen the deadline.

## Our own mistakes

Asking for three late replies made the attack *weaker*: 0 to 10 bits in a simulated hour, where it had had 43. The slip halves the receiver, and the attack dropped the replies of a slowed receiver, so the run was never complete.
The short test still passed, since it only asks for no key. We saw it by running the whole hour and comparing the bits.

Trying the longest work first then broke `sim.key-through-two-hosts`. Of two recipes that tied, it now took the longer, whose receiver was halved after 121 bits. Ties go to the shorter again.

## The other runs

| nodes | hosts shared | what came of it |
| --- | --- | --- |
| 9deb3af, other machines | one | 128 bits after 19 s, and 256 after 36 s |
| 9deb3af, set A | one | 4 bits in 61 s. It had chosen a recipe that hides from the rule of a tenth, which is slow. |
| b2ba805, before stragglers were blamed | one | Deaf in three runs. With a first form of the cure, 24 bits in 133 s. |
| 3823c89, set A | one | Two runs were stopped in their tuning, which had heard nothing. Up to 23% of one seat's core was being stolen. |
| 3823c89 | two | Two runs were stopped in their tuning. Three more heard 5, 5 and 3 digits, were halved to a standstill, and had no bit of the key when we stopped them after two or three minutes. |
