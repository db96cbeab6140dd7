# A restore charged a timer's work twice

Script: `restore-charges-a-timer-twice`

Found by: the audit of commit 9f02c04a.

**How it showed.** A guest plans a renewal, and is backed up. The original takes one request, and its timer then draws a key and charges the renewal. The restored guest's timer drew another key, and charged it again. Tercet's own keys differed too.

**The cause.** A timer went on with the random stream of the last event. For the original that was the request, and for the copy the event before.

**Why a stream for each timer is not enough.** Take one backup, and two things that the original may do next.

1. It takes a request that changes nothing. Its timer draws a key, and charges the renewal.
2. It takes a request that puts another order in the renewal's place. Its timer fires at the same instant, draws a key, and charges that order.

The copy has only the backup, so it draws the same bytes in both cases. In the first those must be the original's. In the second they must not be, or the partner takes the renewal for a repeat, and it is never charged.
Up to the draw, the original's host has seen the same in both. We first took that for a proof that no fix is possible. But a host can look ahead.

**The mend**, from format 3 on, for guests that may make calls. `src/guest/replica/timer_work.h` has the rules.

- A timer's work is named by the call that it makes. Its seed is a hash of one secret for all timers, the call, and how many like calls timers have made. A backup holds the secret and the counts. The copy uses them for overdue timers, which come before any new request, and then takes a secret of its own.
- When a timer draws, the host rehearses: it runs a second process on the guest's memory, with stand-ins for the bytes, until that makes a call. Then it puts the pages back, and gives the guest the bytes of that call.
- Only a draw that the call carries counts, which a second rehearsal with other bytes shows. Otherwise a timer that first asks for a token, alike for every order, would give two orders one key.
- Each call that follows from the result of a timer's call is named in the same way, by itself.
- The copy has other clocks, so its rehearsal may find another time in the call's body. Before this mend it kept its key then, if the original had taken no input. So the host that makes a backup also runs it on to its timers' next calls, once on time and once late. Where those differ, the copy follows the forecast.

A tester found [five faults in the first form of this mend](five-faults-in-the-keys-of-timers.md).

**What is left.** A key is still lost in these cases, most of them only if the original took an input first. [backups.md](../../docs/backups.md) says what a guest can do.

| case | why |
| --- | --- |
| Another call comes between the draw and the call that carries it. | A rehearsal cannot go past a call, since the result is not known. So the two cases above look the same again. |
| The call holds the time. | To a host it is another call, like the other order of the second case. The forecast reaches only a first call, since it does not know the results. |
| The original's timers make their 16,384th different call, or a multiple, after the backup. | The counts are then dropped and the secret is replaced. A count that was simply forgotten would give a repeated order an old key, and bounded state cannot keep them all. |
| Other draws of the same size, from the same functions, have used up the time for rehearsals. | A host cannot tell them from the key's draw without one, and [a limit is needed](a-tick-used-up-a-keys-rehearsals.md). |
| The timer fell due while the guest was busy with a request, and the guest ran it with no wait between. | To a host it is that request's work. |

Two like calls cannot be told apart either. If a lost request planned an order with the very same call as the renewal, the copy's renewal has the key of whichever the original made first. If the original made only the other, [the renewal is never charged](a-later-call-takes-a-like-orders-key.md).

For the same reason two orders can get one key, if the guest draws it once, and sends it first with a call that is alike for both. That could not happen before this mend, unless the copy took its timers in another order.
We keep the mend, since the old bug needed only one request after the backup. [No rule keeps every key](no-rule-keeps-every-timers-key.md).

**The tests.** `Keys/RestoredTimers.*` and `test_restored_timers.py`. Those named `OpenBug*` show what is left.

**The cost.** A timer's work from a draw to its call is counted three times, with about 0.3 ms more, and so for each of up to nine draws. Rehearsals that find no such call take a twentieth of a guest's time at most, for each of up to eight places that draw.
A host holds up to 8 MiB of pages during one. A snapshot has up to 180 KB of counts. A backup of a guest that may make calls runs it on for up to 100 million instructions, twice. It has a new part, and tells whoever has it the keys that the original's timers give their calls from then on.
One case has got worse. A timer that hears a result, and then draws a key for a call that holds the time, kept that key if the original took no other input. It does not now, and [a mend of that was undone](a-later-call-held-the-time.md).
