# One clock and a held call

Scripts: `held-call-charges-a-cancelled-order` (K25), `lost-archiver-stops-a-guests-clock`, `leak-debt-slows-a-callers-sleeps`

## The problem

A guest has one monotonic clock, and tells its replica only of its earliest timer. Take two programs that each make a call and then wait 400 ms. One cancels the order when the wait ends, and the other answers an unrelated request. Their replicas see the same until the wait has ended.

While that call is held, Tercet can do one of three things, and each breaks a promise:

| choice | what breaks | where it is made today |
| --- | --- | --- |
| Let the clock run, and send the call | The first program's cancelled order is charged. | After a slip, and in debt to the leak meter |
| Stop the clock | The second program's request hangs. | In a pause, such as an outage of the archive |
| Let the clock run, and fail the call | "Calls wait", and "no pause uses up a timeout" | Nowhere |

So no change to the cluster alone mends both bugs. The program, or its SDK, must say which timer belongs to which call.

## Options

Only the first was built.

| option | why not |
| --- | --- |
| Slow the clock under every hold | A sleep of 1 s got 504 after 12 s. It was undone. |
| The same, only for the hold after a slip | A lone slip's hold lasts 32 ms, and needs no mend. Long ones come with repeated slips, where this again slows every timer. |
| Fail a call that has waited for the archive past its timeout | It is the third choice. And a busy guest always has a younger call open, so its clock would stand all the same. |
| The guest says that it has given a call up, and the gateway drops that | The word is made later than the call, so it is not yet due when the call is. Whether it has come depends on the hosts' pace, which the bank would then see, uncounted. |
| SDKs run a timer by the calendar unless its request has a call open | A request may await a call that a worker made for it. That trades a hang for a wrong answer. |
| An SDK puts a due timer off, by one trip through the gateway's gate, if it was set in the same turn as a call that is still open | This is the one to try for K25. The timer is late by just the call's wait, no other is slowed, and the trip tells no more than a call does. It needs a new kind of output and input, and work in each SDK. It does nothing for C, or for Go without the overlay. |

## Tests

`tests/cluster/test_open_clocks.py` shows both bugs, and is expected to fail.
