# One debt, and a ladder that lets go

## The problem

[The first ladder](the-ladder.md) had grown three debts (slips, hiccups and overruns), and rests between them. A rung doubled the deadline, and a guest came down one in 30 s. So a disk that was slow for 30 s left a guest slow for 150 s more.
The budget had to be 500 to ride out failures, which made the bound's burst 13,900 bits. The number of a slip's sizes was counted by hand: set to 1, it halved the published bound, and no test failed.

## What replaced it

One debt. A slip ends on a rung, the guest keeps that rung for 0.25 s for each slip that it owes, and then goes straight back. A hold that grows with the debt makes *n* slips in a row take *n* squared over 8 seconds, so hosts that are late for
half a minute cost 15 late steps ([a transcript](../tests/transcripts/schedule/2_a_bad_half_minute.transcript) shows them). Hiccups, rests, and the halving of speed and rate on high rungs are gone.

The kinds of slip are one table. The bound is summed from it, and each charge is checked against it.

## Where we left the design

**Rungs stop doubling at 256 ms.** With pure doubling, an outage of just over 2 s ends after 4, and the promise that a pause is over within 2 s cannot be kept. So rungs 7 to 13 add 256 ms each, and a longer slip is tried every 256 ms.
Its end then tells a second tick, and is charged as a second slip. That keeps every slip's sizes few: 116 in all, and 19.6 bits a slip.

**Thirteen kinds, not four.** The design hoped to fold late medians, congestions and a lost quorum into one kind. Each shows a guest a different tick, so one slip would have needed the product of their sizes. Separate kinds add them.
The cost is that one event is several slips: a stall of 2 s is four. On real processes, with clients that also wait for 202s, a bad half minute cost 30 to 43 slips and not the model's 16.

**A hold is skipped if it is shorter than its rung's wait.** The simulator found a guest that, after a long outage, held a rung of 2 s for half a second. Nothing new can leave in such a hold, so it only lengthened the outage.

**Grace grows with the rung that is held, and not with the one being climbed.** We first let it follow the slip under way. Late seats then kept proposing the anchor however late they were, and the control that shows that two slow hosts *do* move the median stopped showing it.

**Suspension comes later if the refill is longer.** We first fixed it at 12 slips beyond the burst. With `--slip-refill 3h`, an attacker who could delay two hosts by 2 s then suspended the guest before it had found a rung that covered him, and 156 requests of a simulated day went unanswered.
The room is now the logarithm of the refill in ticks: 12 by default, and 21 there.

**A new gateway does not renew a hold.** At first each change of gateway began the hold again. After a delay of 2 s on two hosts, which moved the guest several times, its replies took a second for 11 s more.

**A lost quorum stays lost for a moment.** Holds slow down late steps, but nothing slowed the other kinds. In two seeds of 100,000, one host was cut off while another's session broke every 20 ms. The quorum came and went 35 times in 0.7 s, and the guest was suspended.
A budget of 500 had hidden that. Sealing now stays stopped for 16 ms for each slip owed, so ten seconds of this cost under 64 slips.

## The guest's own work

All of a step's outputs were due 10 ms after its start, so a guest that used its 8 ms left 2 for the network and the disk. The design has each output due a deadline after its own virtual time, but judged only on ticks.

Taken to the letter, a reply made 0.1 ms into a step would miss that step's tick and wait 8 ms more, and that is every reply of a light guest. So a step has a *head*, its first quarter: what is made there is due with the step, and the rest with the next.
A guest's work can then use at most 2 ms of a deadline. For that, a replica now says how far it has come in the middle of an entry, and not only at its end.

## Overruns and overload

An overrun used to halve a guest's speed, which left it too slow for its own load, so that it fell further behind. It now costs a sixth, and takes the word of two hosts. A sixth comes back after six refills: with one, a guest that always overruns would
slip as fast as it pays off, for ever.

High rungs used to halve the admitted rate, and that was all that kept an overloaded guest from spending its budget. In its place the `Throttle` reads the share of the work that gets done from how fast slips climb, and admits a little less.

**We guessed that noise would not climb so, and were wrong.** The first throttle read nothing but slips, so that its refusals could tell nothing. On ten real machines, one of which lost two cores to its hypervisor, the guests of that machine's gateway climbed
rung by rung, and had a fifth to two fifths of their requests refused although their hosts were half idle. What tells the two apart is that noisy hosts catch up between slips. That is a fact of their pace, so each cut is now a slip.
(It is counted as a congestion, and takes no new size: two of the 116 are never used, since no late step or save ends on rung 0.)

The next run found a second fault. A stall that came as several slips in a row looked like hosts that did no work at all, so two guests were cut to the least rate. They had few slips left, so their limit hardly grew, and their clients gave up for minutes.
A share of under a fifth is now taken for a stall, and after two minutes with no late step the limit grows at full speed. A third run had 1,316 refusals, where the second had 1.5 million. The throttle has met real noise, then, but only a model of real overload. It failed when it met the real thing, and [was replaced](shedding-by-measured-capacity.md).

## What it gives

The bound is 1,489 bits plus 0.98 bit/s. [The fleet's page](earlier-fleet-runs.md#the-second-schedule-on-ten-machines) has the latency on separate machines, and [the attack](attacking-the-second-schedule.md) what still leaks.

**The budget does not ride out a long siege.** The long check of promises injects a fault every 17 s. On a machine too small for it, that made 155 slips in 25 minutes, where the budget allows 76 and then 75 more. Its guests were suspended, for up to 30 s at a time, though no answer was wrong. In a second such run the longest pause was 110 s.
That follows from the bound, and not from how it is kept: at 1 bit/s a guest can have one slip in 20 s, and a failure costs two to four. An operator who would rather leak than stop raises `--slip-burst`.

**Twenty thousand seeds of `same-slips` found what a thousand had not.** Four showed the hosts' pace with no slip to account for it. In three, an end of a frozen guest's jump in time waited for the hosts to ask for an entry. In the other, a deadline fell exactly on a tick,
and the two timers fired in the order in which they had been set.
