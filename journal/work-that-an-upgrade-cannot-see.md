# Work that an upgrade cannot see

**The problem.** Outside checks found upgrades that dropped work after a reply. The first mend awaited every later call. The next check found a replaced
program that began 499 payouts beside its successor. The host sees only calls and waits, and there work that will end looks just like a job that never will.

| option | result |
| --- | --- |
| Await only the calls that are open at the order | 7e8ce1c3: about 11 of 130 captures went unbooked. |
| Await every later call | Built: 507 of 1,024 payouts were repeats, and a plain upgrade took 5.6 s, not 0.6. |
| Await four more links, and all that the program marks | Chosen: 119 of 119 captures were booked, and 5 of 93 payouts were repeats. |
| Await each wait that ends within the limit | Only reasoned. A ticker or a leftover timeout would hold requests for seconds in every upgrade. |
| Have the SDK mark each goroutine or timeout that a handler starts | At first rejected, since one lazily started ticker would leave only `--force`. Now built, with a milder way out: see below. |

**Work is told from jobs by its origin.** What stems from a request or a stored timer is work, and what stems from the start is a job. Work that outlasts the limit has the upgrade refused, unless the tenant gives `--discard-memory`.
So a wrong verdict on a lazy ticker costs a refusal that says why, where the opposite one cost a payment.

- JavaScript hands the origin from each event to the timeouts and calls that it makes.
- Go has no hook for that. Counting goroutines would miss one that begins as another ends, so the SDK reads a dump of all stacks. That is too dear for each request, and its watchdog may sleep for a second. So the host asks, by an event.
- C has no runtime. A program whose first wait had no timeout has no ticker. If it had made no call either, it has no job, so an upgrade follows its chains until the limit. An overlap still gives them four links, since a job that a request began would pay twice for 120 s.

Still unseen is work that is queued in memory for a job of the start. Two more bugs stay, whole or in part, because the host cannot see what memory means:

- **[A lock across a call, or a job, under `--overlap`](locks-and-jobs-in-an-overlap.md)** (K30).
- **A late crash halts a server** (`late-crash-halts-a-stock-go-server`). Restarting by default would silently empty a ledger in memory. Demanding a choice would fail every deployment that follows the earlier manual. The manual now shows the flag.

`tests/languages/test_open_engine.py` shows both.
