# Calls after a restore

## The problem

Four orders were sent to a server that charges one at a time, and a backup was made while three of them waited. All four were charged and answered. Then the guest was stopped and restored,
and the partner, which honours keys, charged those three again. The restored guest had a new secret. So it drew new random keys, and Tercet's own keys for its calls were new too.

That was on purpose: a new order must not get the key of an order that the original took after the backup, or the partner would replay that one's answer and charge nobody. The two needs pull in opposite directions.

## Options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| Drop the waiting requests, or answer them with 410 | Some have had their 202, and the original may have been lost before it carried them out. |
| Back up only when nothing is unfinished | A busy guest has no such moment, and a backup must not pause it. |
| Send no call of inherited work, and say that its outcome is unknown | A guest that retries until it knows would wait for ever, or retry later with a key that is still new. |
| Carry on the original's one stream until the waiting requests are done | Results come in another order the second time, so two orders swap keys. And the backup would hold the original's future randomness. |
| **A stream for each event, derived from what caused the event** | Chosen. The order does not matter, and a backup holds only the seeds of unfinished work. |

It replaces the process's counter of draws, and the gateway's hash of the call's number. `src/guest/replica/random_streams.h` has the formulas.

## What the first design missed

Each of these was found by asking how a key could reach a different call, and has a test in `RestoredCalls` or `Backups`.

- **A guest with a queue of its own** begins the next order when it hears the last one's result. After the last inherited order, the original began a lost one, and the copy would have begun a new one with the same bytes.
  So the first new request ends the inheritance. That alone would give new keys to the second call of every inherited order on a busy guest, so new requests wait until the inherited calls have their results, for 5 s at most.
- **A guest that lives on a timer** never takes a request, and would have repeated the original's keys for as long as the original had outlived the backup. Now only a timer that was overdue at the restore is inherited work.
- **A backup of a restored guest** could hold a waiting repeat that the guest was about to refuse with 410. A restored guest skips that check for what came with its backup, so the next copy carried it out. Such requests are now left out of a backup.

A second reader then restored a guest of 1,900 MiB with three orders waiting, each of two calls. The first calls kept their keys, and the three second calls were carried out twice.
A restored guest runs at once, but is given no input until two seats have its snapshot. That took 6.8 s on a loaded machine, so the 5 s were over before any result could come.
They now begin with its first input. Giving it no time until then would have done too, but jumps of the clock are slips, which the schedule would have had to excuse.

## What is left

Tercet's key covers the call's body. Without that, a guest that went another way after the restore could send a different payment under a used key. The price is that a call with the time in its body gets a new key.
And nothing outside a guest can tell which of a busy original's timers did the work that an overdue timer now does. [backups.md](../docs/backups.md) tells tenants both.
