# Checking the bound

The first version of [the schedule](../docs/schedule.md) came with an argument: all that is observed follows from the list of slips. Someone who had not written it
then read the code against that sentence. The counting held. The sentence did not.

## What reading found

| what the hosts' pace could move, uncharged | now |
| --- | --- |
| The tick on which a quorum was lost. Only its return was a slip. | Both are. |
| The moment at which a late median was decided, through the rung. Those decided during a suspension were never charged, but were seen after it. | Each is charged when its step leaves. |
| Entries that carried a decision or a checkpoint while time was withheld. Each moved the horizon, or was charged as a jump. | Such an entry gives no time at all. |
| A replica said that it had run an entry before it had sent the outputs: above 4 MiB, and just after its admission. | A report says whether outputs are owed. |
| Which samples of the backlog were taken, when one plan covered several. | All are taken, and a report has the last 64. |
| Which replies were dropped above 64 MiB. Log lines had no bound at all. | Whole steps are dropped, for a fixed time. |
| The tick of a 504, after the guest had come down a rung. | The descent asks for a tick. |
| Whether a slip counted as a hiccup, which went by how far the hosts had got. | It goes by the tick on which the slip began. |
| What left at the end of a slip that no rung could meet. | The slip goes on. |

It also found that a suspension could last for ever. What had waited it out was overdue, and the jump of the clock was unpaid. Either was a new slip, which suspended the guest again.
The one test of the top rung had a refill shorter than the top's deadline, and no clock.

## What testing found

The gateway now traces each slip and its size. So the sentence can be tested as it stands: delay the hosts in two ways, and compare all that is seen up to the first difference between
the two lists. In 142 of the first 300 seeds the lists had over three slips and were the same to the end.

After the repairs above it failed on one seed in 4,000. A sample of the backlog that fell in withheld time took effect when it was heard, since nothing waits for that time.
The first repair had replicas repeat the last sample there. That failed on another seed in 4,000: a replica that is restored from a snapshot has no last sample. Now the gateway
ends the refusals at the start of such a gap, and ignores the samples in it.

## One failover, one slip

A change of gateway shows two ticks: when the log was recovered, and when sealing resumed. To count the second as a size of the first, at any distance, would multiply *K* by
some thousands, and take the default bound over 1 bit/s. Sealing only on the ladder's tries would have lengthened each failover by up to 320 ms, and was not built. So the first four ticks are
sizes, and a later resumption is a second slip. The default bound rose from 0.87 to 0.92 bit/s.

## The strict budget

The first claim was `--slip-burst 0 --slip-refill 2h`, which with the new *K* gives 58.6 bits an hour. But the start alone then puts the guest on rung 1 for two hours.
A burst of 1 with a refill of 3 h gives 56.5, and starts on rung 0. We had expected the guest to serve under delays of any length, on a rung above them. Delays of 10 s
took it to the top instead: links close after 3 s, and a lost quorum is a slip on every rung.
