# Work that an upgrade cannot see

**The problem.** Outside checks found upgrades that dropped work after a reply. The first mend awaited every later call. The next check found a replaced
program that began 499 payouts beside its successor. The host sees only calls and waits, and there work that will end looks just like a job that never will.

| option | result |
| --- | --- |
| Await only the calls that are open at the order | 7e8ce1c3: about 11 of 130 captures went unbooked. |
| Await every later call | Built: 507 of 1,024 payouts were repeats, and a plain upgrade took 5.6 s, not 0.6. |
| Await four more links, and all that the program marks | Chosen: 119 of 119 captures were booked, and 5 of 93 payouts were repeats. |
| Await each wait that ends within the limit | Only reasoned. A ticker or a leftover timeout would hold requests for seconds in every upgrade. |
| Have the SDK mark each goroutine or timeout that a handler starts | Only reasoned. One lazily started pool or ticker would have every upgrade refused. |

So unmarked work that sleeps (K11) is still dropped. Three more bugs stay for the same reason, that the host cannot see what memory means:

- **A lock across a call, under `--overlap`** (K30). The new program could honour it only by waiting, which is an upgrade without overlap. That is now the templates' default.
- **A ledger in memory beside a key in the store** is discarded by an upgrade. Demanding a flag would refuse the upgrades of every program that is on the store and lacks one.
- **A late crash halts a server** (`late-crash-halts-a-stock-go-server`). Restarting by default would silently empty a ledger in memory. Demanding a choice would fail every deployment that follows the earlier manual. The manual now shows the flag.

`tests/languages/test_open_engine.py` shows all four.
