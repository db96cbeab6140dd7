# A clock that stands in a pause, and a brake for its backlog

Scripts: `pause-fails-orders-for-too-many-calls`, `long-pause-fails-charged-orders`

## The problem

After a pause, a guest runs through the missed time before any call can leave. Its own timers [gave up calls that then succeeded](bugs/a-pause-used-up-a-calls-timeout.md). And it took its whole backlog before any result:
after 0.8 s, 535 of 9,000 orders failed at the limit of 256 calls, and after 18 s, 806 were charged and then pushed out by the limit of 8,192 open requests.

## The clock

Entries carry held spans (`HeldSpans`), and within one the monotonic clock of a guest with an open call stands (`HeldClock`). Four things had to be added to that idea.

- **Where entries cut a span depends on the hosts, and must not show.** The first model moved the clock's offset to the end of each piece. A guest whose charges carried it past a cut would have lost those nanoseconds, and one whose last call ended in a piece would have stood to that piece's end.
  So the clock is simply stopped, and is started by the first step after the span, or when the last call ends. `HeldClock.DoesNotShowWhereASpanWasCut` compares the states' hashes for pieces from 3 µs to 21 ms.
- **A late step is not the only hold.** An idle guest has no step until its timer is due, while its result may have waited for a quorum all along. So the loss of a quorum, a congestion and a suspension are held too. Each is a counted slip already.
- **A frozen gateway does not know since when.** It now ticks every 16 ms while a call is open.
- **A new gateway knows only the last entry.** That of an idle guest may be as old as its call, whose timer would then begin anew. So an empty entry is sealed each second while a call is open.

Letting the clock count instructions in a span, and leave out only waits, was dropped on paper: a guest with a busy worker would count the whole pause.

## The brake

Requests are set aside near a limit, and results pass them (`RequestBrake`). These were weighed on paper:

| another way | why not |
| --- | --- |
| Hold requests at 256 calls, and keep that as the limit. | A request that makes two calls, or a result that leads to two, still fails. |
| Hold them at 128. | It halves what a guest with a slow partner can serve today. So requests wait at 256, and the limit is 1,024. |
| Hold them whenever that many calls are open. | A guest whose own jobs keep 256 open would never take a request, and one hung partner would stop every path of a guest for a minute at a time. |
| Hold them only inside a held span. | The clients' retries come after it, and the guest is then on a high rung. |
| Never push an open request out. | A guest with 8,192 open, no call and no timer can be woken only by another request. There, and only there, the oldest still gets 502. |

A guest that puts each call off to a timer escapes the brake, since none is open while it takes the backlog. It has 1,024 calls, and beyond those must queue by itself.

## What went wrong

Both scripts passed while the brake on calls was not yet connected, on the higher limit alone. `RequestBrake.*` found that, with backlogs of 1,500 and 5,000 calls.

**The brake failed its own queue.** On a busy machine `test_partners.py` had 319 orders refused a call. On one shared core it had 1,028, and showed why: the banks took seconds for each answer, requests queued behind 256 calls,
and when those were 3 s old the brake took the bank for hung, and let the whole queue run into the limit. Age does not tell slow from hung, but answers do. So at 768 calls requests wait again, while the oldest calls are being answered.
A longer patience, or no end to the wait at 768, would let a hung partner stop the guest. Counting every result would do so too, by that partner's timeouts or another's answers.
The cost: a guest whose slow partner needs over 768 calls at once now queues all its requests, and a partner that hangs after being slow stops it for 10 s.

A napping guest that stopped answering on one core, and a seed of `same-slips-with-calls`, were [mended later](work-that-outran-its-hosts.md).

## Tests

`HeldSpans.*`, `HeldClock.*`, `RequestBrake.*`, `PausesOfACallingGuest.*`, which prove the bound for each kind of pause and both rules of release, `tests/languages/test_timeouts.py`, and the story `same-slips-with-calls`.

## Three things that the standing clock broke

- **A nap that could not end.** Every congestion was a held span, even one for the guest's own untaken inputs. A guest that slept on 16 MiB of results thus stopped its own clock. Those two causes now hold nothing.
  The napping test then passed on four busy cores. On one, with only the first cause excluded, it hoarded 86 results in one run, where 40 are allowed, and had not ended after 70 s in another. Its bound depends on how soon the gateway hears, so it runs in the quiet phase.
- **The brake waited for a request's last call.** For a request that begins 1,024 calls that is minutes. It now waits for the first, and without limit only while other requests are open.
- **The leak trial's control.** The spy makes calls, so with one replica on a paused host its monotonic clock stood at random, and the distance that must show a leak fell from 0.92 to between 0.25 and 0.48. Channel (a) now reads the calendar, as an attacker would: 0.91 and 0.93 for one replica, and 0.03 and 0.04 for three.
  The spy's other readings still use the monotonic clock, and may understate a leak where steps are over 64 ms late.

## A handler that spun on the clock

A Go handler that spins for 1.5 s beside an open call went unanswered for over a minute on busy hosts.

**The wrong guess** was that its spinning kept its steps late, and so its clock standing. So a program that had read a standing clock 1,000 times napped for a millisecond in each further read, which costs hosts nothing. The test still failed in two runs of three. The status showed why: there were only two late steps, and the guest was on the top rung for its *long work*. That wait leaves the clock 64 ms in each 2 s, so the spin would take 48 s, and its own length renewed the wait.

**The cause** was a circle. The clock stood for a call whose result had long been in the inbox, and the program would not take that result until its clock had moved. Now, at each notice of long work, the engine looks whether every open call's result has come. If so the clock goes on, as it would have on a healthy cluster. The notices are points at which every host stops the guest anyway. To let the clock run for any program that spins was dropped, since a busy worker would then count a whole pause against its other calls.

## Details

While a guest has a plain call open, its monotonic clock stops during a failover, and between a backup and its restore. That clock also runs slow while the guest's outputs wait behind a large body or a long computation. A program that spins on it therefore spins longer, at most until its results have come.
