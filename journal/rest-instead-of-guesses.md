# Rest instead of guesses

**The problem.** A host sees only calls, commits and waits. Up to format 5 it inferred what they meant: [work or a job](work-that-an-upgrade-cannot-see.md), [a lock](locks-and-jobs-in-an-overlap.md), [a booking](the-last-room.md).
Each wrong guess lost money, and each fix added a guess. Five tests of open bugs showed what was left: a lock that is no mutex, a queue in memory, requests that await a stored timer, a handler that gathers ten receipts (6 of 10 charges booked), and a generator that repeats after a restore.

**The rule.** A guess may cost time, but never money.

1. One program runs at a time.
2. Memory goes only at rest: a wait with no timeout, and no request, call or marked work open. The host knows that in any language.
3. From the result of a call that may write until the next rest, a commit that does not fit waits.

All five tests pass now.

## What it costs

These are single runs of a prototype, on three busy cores.

| | |
| --- | --- |
| 1,000 payments a second, a bank of 300 ms, one upgrade | The slowest reply took 0.7 s. |
| 200 a second, a bank of 4 s | The p99 was 8.0 s, and the upgrade took 4.7 s. Stored calls made that 4.1 s and 0.6 s. |
| The ledgers in four languages | Each upgraded in 0.6 s. |

Asking Go about rest costs less than the tracking that it replaces. A payment of the notifier, one at a time, takes 261,000 instructions, against 285,000 with the SDK of 0.3.0.

A program with a ticker never rests. It needs a stop hook or `--discard-memory` to be upgraded, and it stops at a full store. A guest that waits for room cannot purge.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| Go's watchdog gives every wait a timeout | (a) It stops itself when idle. (b) The host asks it to stop, by the old work query. (c) The same, by a new import. | (c). With (a), a guest whose requests are under 64 ms apart never rests, so it owes for ever. With (b), a module of format 5 would be asked at each idle moment, and answer with a dump of all stacks, in vain. |
| Who starts the watchdog again | The next request or result, or any waking | Any waking: a timeout then comes with an event. Otherwise a timer could begin two workers that keep all input out. |
| When Go is asked | At each idle moment, only near a full store, or whenever it owes | Whenever it owes and no input is due, and in a full store regardless. One request can fill a store from any level, so an old debt must be gone before that. |
| Does a stop hook stand for rest | Everywhere, or only in an upgrade | Only in an upgrade. A restart and a commit run no hook. Otherwise a restore would drop `go func() { charge(); sleep(); book() }` in a program with `OnStop`, which format 5 finished. |
| When a hook runs beside open calls | At once, after four calls, or at the limit | At the limit. At once refuses every upgrade of a busy C program that simply exits, and four was a guess. A job that always has a call open now holds requests for 5 s. |
| Which commit is a stored timer's | The first after the timer is taken, or one that writes that timer | The second. A Go handler that fails makes no commit, and the next one may be a booking. |
| How a commit waits | It tries every 250 ms, or sleeps until the quota changes | It sleeps. Nothing else can free room for it but a webhook's result, which it does not take meanwhile, and each try would cost an entry in the log. |
| Which restores restart | All with `--restart-on-crash` | Not a move, whose original drew nothing more. Not a program that saves in an upgrade, or has no data: a restart would silently lose the very ledger that was backed up. Those say so instead. |
| Which format decides | The guest's settings, or its log | Its log. By the settings, a guest that is never upgraded would keep the old code alive for good. A process changes rules in its first step after the format has risen, once no old program drains. |

## The prototype's failures

| failure | cause |
| --- | --- |
| Go's full store | Nothing stopped the watchdog outside an upgrade, so the program owed for ever, and a request that fills the store waited. |
| Three stalls among the tests of the last room | None is a deadlock. One purges while a booking waits, which a waiting guest cannot do. One fetches receipts by GET, for which nothing is reserved any more, so a burst waits for a larger quota. One has a job that writes until it is refused, and so takes the reserve. `rest_test.cpp` demands the wait in each. |
| Polling servers and the steps of an upgrade | Their server polls with a timeout of 10 ms, which is a ticker. And a poll that `--done-at look` accepts must not count as a timeout. |

The prototype itself was not run again. The last two rows come from running the same tests under the final rules, and the first from its code.

## Wrong guesses

- A Go server's `ReadTimeout` and `IdleTimeout` looked harmless. They arm a timer on each idle connection, so an ordinary server would never have rested. The SDK's connections now ignore them.
- The two tests of a hoarding timer still passed under the new rules, with the guest asleep: they only checked that no booking had failed.
- A stop hook that was due at the limit first had one more second in which to reach a wait. A Go program with busy workers missed that, and was refused. It now has the limit once more.
- The simulator's story of a full store had another hoarder, and 35 of 47 seeds waited for ever. It now raises the quota, and 1,000 seeds pass.

## What stays for now

`src` cannot shrink until format 5 no longer replays. The files `format5_*` in `src/guest`, the sections on draining in `supervisor.cpp` and `engine.cpp`, and each branch on `guesses()` can then go.

## Details

If only calls are open at an upgrade's time limit, a stop hook runs at the program's next wait, and the program has as long again to reach that. It still gets those calls' results. A save in Go may cancel such a call.

An upgrade is refused at once if the only obstacle is a timeout that ends after its time limit.
