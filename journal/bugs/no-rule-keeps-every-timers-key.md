# No rule keeps every timer's key

Scripts: `restore-charges-a-timer-twice` and `restored-timer-takes-another-orders-key`, of which this is what [the mends](restore-charges-a-timer-twice.md) left. **It is open.**

Found by: the authors of those mends, as known issues.

A restored guest can still charge a timer's order twice, or leave it uncharged under another order's key. We looked for a rule that is safe for every guest, at whatever cost in availability. There is none. That does not show that no guest can be helped: see [what is left to try](#what-is-left-to-try).

## The copy has no choice

The original may have died just after the backup. So the copy must run its overdue timers and send their calls: a rule that holds them back, or fails them, leaves those orders uncharged.
It has only the backup, so it draws the same bytes whatever the original did. Call them *the copy's key*. The original must then give that key to the same order, and to no other.

## Why the original cannot always do so

**A key that is sent first with a call that is alike for all orders.** A timer draws a key, and sends it with a call that asks the partner which account is due. It then charges that account's order under the same key.
After the backup, a request puts another order in the second account. The partner may name the first account, whose order is the copy's too, or the second. Until it answers, the two histories are the same bit for bit, and by then the key has left.
If it was the copy's key, the second history leaves an order uncharged. If it was not, the first charges one twice.

**A key that the next call does not carry.** Take the same guest, but let it give the key to a client, and not to the partner, before it asks. The key has again left before the histories part.
For a guest that shows its key to nobody meanwhile, a host could go back and draw again once it knows the call. It would have to undo every event between. [A model of that](#going-back-to-the-draw) broke another guest.

**A call that holds the time.** One guest stamps an order with the time. Another bills all use up to that time. They can be the same program, and differ only in what the partner makes of the field.
The copy's call has a later time than the original's. For the first guest it must have the original's key, and for the second it must not.

**The 16,384th call.** The first time that the original makes a call after the backup, it must use the copy's key, and never again. So it must remember which calls it has made, of any number. A state of bounded size is the same after two different sets of calls,
and is then wrong about a call that is in only one of them. A larger table only makes that rarer.

## What would move the line

These were dropped on paper, since each harms more ordinary guests than it helps.

| idea | why not |
| --- | --- |
| Go back to the events' streams for drawn keys. | Then one request after the backup charges every overdue timer twice. Nor was that free of shared keys: a copy that takes its timers in another order gives one the key of another. |
| Rehearse past the first call, with a made-up result, and name the draw by every call that carries it. | A guest that checks the result shows nothing more. And many guests draw one id for an authorization and its capture, which is safe now. They would be charged twice if the capture held a time or a counter, or if the copy had so many overdue timers that its rehearsal did not reach the result. |
| Let the copy change the key of a later call, or refuse that call. | It cannot tell a first call that is alike for all orders from one that names its order. So the same guests would capture twice, or never. |
| Let no call name a draw once it has led to two different later calls. | The first orders would still share keys. And a renewal whose call is the same each month would lose its key again. |

## What was tried last

[Previews with false clocks](a-later-call-held-the-time.md) mended a later call that holds the time, if that was read after the last result and the original took no input. They broke other keys, and were undone. Two more mends were built on top of them, and run with `Keys/RestoredTimers`.
Each mended its case, and left an order uncharged that is charged now. Neither was kept.

| case | what was built | what it broke |
| --- | --- | --- |
| A later call holds a time that was read before the result, or a coarse one. Commit 9f02c04a kept that key if the original took no input. | The forecast named a later draw by the call before it, whatever the result. So its made-up results led to the copy's places. | The bill for one hour had the key of the hour before, even if the original had taken an input (`NeverGetTheKeyOfAnEarlierPeriodsBill`). A copy that took two orders in another order gave one the key of the other (`NeverGetTheKeyOfAnotherOrderThoughALaterCallHoldsTheTime`). |
| A key that the next call does not carry | If the first call lacked the draw, the rehearsal gave it a made-up result, and named the draw by the second. | Where the real result says which order is due, all orders had the name of the made-up one, and so one key (`NeverGetTheKeyOfAnotherOrderThatAResultNames`). |

## Going back to the draw

The usual guest draws a key, asks for a token, and then charges. Its key has not left when the token comes, so a host could go back to the draw then, and name it by the charge.

We built a model of that, and not the thing itself. The test told the host beforehand what the partner would answer. A rehearsal then went past up to eight calls with those true results, and named the draw by the first call that carried it.
That gives the keys that going back would give, and leaves out the hard part: to keep the pages across a real call, and replay the events between without changing their outputs.

- It mended `OpenBugADrawnKeyIsLostIfAnotherCallComesFirst`, also with two overdue orders. No other test that `Keys/RestoredTimers` then had failed, not even the one that a made-up result breaks.
- But it charged twice if that charge holds the time, and the original took no input. Such a guest keeps its key now, by the event's stream. Named by the charge, the key differs with the time, and no forecast reaches past a result.
  `KeepAKeyThatIsDrawnBeforeAFirstCallThoughTheSecondHoldsTheTime` shows it.

So it would trade one double charge for another, though probably a rarer one. It was not kept.

## What is left to try

| case | what the argument leaves open | size |
| --- | --- | --- |
| A key that the next call does not carry | It covers only a guest that shows its key to somebody first. [Going back to the draw](#going-back-to-the-draw) would help the others, but only the model has been built, and it harms a charge that holds the time. | Large, and it needs an answer for that charge. |
| The 16,384th call | No mend is possible: some number of calls after a backup must fail. Now a single one can, if it happens to fill the table. A table in pages, as large as that of the keys, would make that about twenty times rarer. It has not been built. | Medium, and it mends nothing for certain. |

A guest that draws each key when it plans the work is safe from all four cases. A partner that compares a repeat's body with the first, as Tercet does, turns a shared key into an error that the guest sees.

**The tests.** `Keys/RestoredTimers.OpenBug*` and `TimerCounts.OpenBug*` are expected to fail.
