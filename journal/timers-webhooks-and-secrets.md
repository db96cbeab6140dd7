# Timers, webhooks and secrets

**The problem.** An acquirer had to write its own outbox: a table, a loop, backoff and a bound, in each language. A full store refuses calls, so such an outbox could never drain. Its secrets were variables, and changing one restarted it.

**Where the logic lives.** Three places were weighed on paper, and one was built.

| place | for | against |
| --- | --- | --- |
| Each SDK, on the store | No change to hosts | Four copies. Interpreted, and so slowest in Go and JavaScript. Its calls hold up upgrades. |
| Host calls that each SDK's loop drives | Replayed with the process for free | Four event loops must still own the calls and the waking. |
| **The engine** | An SDK only encodes a write. It can sign each attempt with a fresh timestamp. It works in a full store. | It writes to the files from outside the process, so it must end the savepoint's journal. |

The store alone says what is to be sent: an entry is put off past its attempt's timeout before that attempt leaves. No crash, undoing or restore then needs code of its own.

**A timer's event is only a hint.** The first idea was to put the name and payload in the event. But a server's events wait in a queue, and another transaction may cancel the timer meanwhile. So the handler's own transaction takes the timer.

**One merchant that hangs.** A queue for each origin would need waking when room is freed, and a lost waking strands it. Instead a webhook with no room is put off by a quarter of its age, which needs no state. The cost is some delay after a burst.

**A corrected calendar** can make a timer due at a virtual time that has already been played. So the engine records when the correction came, and fires nothing earlier.

**Secrets** are a third kind of the `GuestSecret` that client certificates use. A replay after a crash must read the values that the first run read, so they are among the savepoint's settings.

`tests/unit/guest/replica/agenda_test.cpp`, `tests/cluster/test_timers_and_secrets.py`, `tests/languages/test_notifiers.py` and the story `notifier` test these.

## Details

A busy guest takes a timer or a webhook after each millisecond of other work. It also sends webhooks and stored calls as fast as it commits them, and records results as fast as they come. A handler cannot starve other timers: if it sets a time that has passed and is under 100 ms after its own timer's, that time counts as now. While no page of the store is free, the timers that have failed come again together.

One origin's webhooks may take at most half of the places that the others leave free. Its other webhooks wait, each time for a quarter of their age and at most 5 minutes. Each attempt costs the guest's clock as much as any call.

`--unset-secret` with an unknown name is an error that changes nothing, unless the guest has no secrets.
