# A few slow requests slowed a guest for an hour

Script: `few-reports-slow-a-guest-for-an-hour` (K96)

Found by: a model's outside check of overload.

**How it showed.** Three reports of 5 s took a JavaScript guest to over 90 bits, and its replies from 15 ms to 2 s.

**Cause.** Its hosts ran it a little slower than its clock counts. The second fastest so missed each rung in turn, and each was a fresh charge.

**Mend.** In format 5, replicas give notice of a long computation, at fixed times of the guest's clock. After one charged slip within one, such work is given as long again, until that debt is paid. The wait follows from the program and the charges, so the bound is the same.
With 50 requests a second beside the reports, the queue behind each also brought a cut, for 12 to 18 bits. Work of over half a second now counts as a stall, which brings none.
And a report that began within the last one's wait still cost 8 bits, when that wait ended at once. It now goes a rung at a time.

| option | why not |
| --- | --- |
| Price one climb as one row | A host really does choose the tick of each slip, so the bound would be false. |
| Skip rungs when slips follow closely | Each report still costs a row, and eight rows bring a wait. |
| Slow the guest's clock | Its quick requests would be slowed too. |
| Always wait | Guests on quick hosts would pay for nothing. |

The wait made the tuned key attack deaf, which proves nothing. Its simulated receiver now breaks its work up, as an attacker would.

A model's test of the mend found that a planned move waited 0.5 s for such notices to leave (`long-work-notices-stall-a-move`). It now ignores them.

**Tests.** `LongRequests.*`, `LongWork.*`

**Cost.** For some minutes after such a charge, a request that computes for over 8 ms takes two or three times as long, and at most 2 s longer. So do those queued behind it. Further charges double that wait.

**Left.** Work that looks for input more often than every 8 ms gives no notice. Hosts that fall over 2 s behind still freeze the guest and halve its clock.

**Three brief attacks** then got a digit more than at 7e8ce1c3, on one seed. None of that came from this wait:

| story | bits | why |
| --- | --- | --- |
| `key-through-one-host` | 23 for 16 | Its brief run had grown from three minutes to six. |
| `key-behind-a-start` | 30 for 25 | The receiver's rests. With those, 7e8ce1c3 gives 30 too. |
| `key-under-the-strain` | 21 for 14 | Its second digit brought one late step fewer, so it owed 55 bits and not 58. That let the third come within the eight minutes, for a charge of 17. |

An attack on high rungs did find [an older hole](silent-steps-were-not-counted.md), which this wait had widened.
