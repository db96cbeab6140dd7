# A starved gateway charged its guests

Script: `starved-gateway-charges-its-guests` (K96)

Found by: a model's outside check of overload.

**How it showed.** A gateway had 5% of a core for 40 s. Its 16 guests, on healthy hosts, then owed the meter over 50 bits, and their replies took 273 ms.

**Causes.** A build that logged each charge showed four. These runs had three busy cores and half the script's load, where the control owed 8 to 24 bits.

| mend, each on top of the last | bits owed |
| --- | --- |
| None | 62 to 84 |
| The gateway gave up reading with links unread. It now gives up only on clients. | 58 to 75 |
| A late gateway set its timer for a later step, and took all outputs from before that for latecomers, though it had never judged them. That was 123 of 173 charged tries. | 40 to 60 |
| It judged steps whose decisions it had yet to send. After a stall of 32 ms it now lets a tick pass, and then a deadline. | 19 to 41 |
| Its entries left after the hosts' grace, and made late medians: two thirds of the rest. The grace is now long for 2 s after a stall, if that follows another. | 25 to 50, with a simulation on the same cores |

The first was the cause that had been named, and gained the least.

**Why the wait is unconditional.** If only a late step waited, each stall would let one host tell a bit for free.

**Tests.** `StallingGateway.*`, `EgressTest.ChargesNothingForAStepThatAStalledGatewayHasYetToJudge`, `PollerTest.SaysThatUrgentSocketsAreRead*`

**Cost.** Replies that have waited for a stall of 32 ms or more wait about a tick and a deadline longer.
