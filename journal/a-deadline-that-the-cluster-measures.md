# A deadline that the cluster measures

## The problem

The first schedule's deadline of 10 ms was a guess, made on one machine. Ten separate machines passed it on 0.4 to 15% of their steps, and the budget allows about 0.02%. So guests spent their slips in the first minute and then
lived on the ladder: p99 was 185 ms, where `--release at-once` had 31 to 36. Runs of 15 s had hidden that.

## How long

We replayed a record of 1.8 million steps of those machines, with [the new rule for holds](one-debt-and-a-ladder-that-lets-go.md) and a fixed deadline.

| deadline, ms | p99, ms | the median guest's p99 | slips an hour |
| --- | --- | --- | --- |
| 21 | 288 | 38.7 | 137 |
| 25 | 62.6 | 36.9 | 72 |
| 27 | 51.1 | 38.9 | 50 |
| 29 | 48.4 | 40.9 | 41 |
| 33 | 45.0 | 44.9 | 30 |

The curve is a cliff on one side and a gentle slope on the other. So the rule should err long, and anything from 25 to 29 ms would do here.

The design said 1.8 times the median guest's p99, which is 14.4 ms over the whole record. A gateway cannot keep a whole run, so it keeps the three slowest of each 256 steps. **We assumed that the two were the same, and they are not.**
Slow steps come in clumps, so the median window's p99 is only 13.6 ms. The margin is therefore 1.9, which gives 27 ms.

## From a list

A deadline follows the hosts' pace, so it could carry a signal. The design counted its changes apart from slips. We made a change a slip like any other, with sixteen sizes. The bound then needs no second argument, a suspended guest
sees no change, and the deadline is in the log with the rest of the guest's standing. It costs each guest one slip of 64.

The sixteen values each end 1 to 5 ms after a tick. One that ended on a tick would have the gateway writing replies just when it should be reading the next batch.

The least is 12 ms. The design allowed about 13, but a reply can wait a tick to be sealed and 2 ms for its place, and we wanted some room under 25.

## A new cluster

The design asked for a probe of the machines before there are tenants. We did not build one. The time to the second copy is mostly queueing, so an idle probe would find about the least deadline on any machines.
Instead a new cluster follows its first load after six seconds, and the wait grows to five minutes with the time measured. An operator who wants no tenant to pay for those seconds runs `tercet bench` first.

**That was too trusting at first.** In the check of promises, a young cluster had its disks slowed on purpose, took that for its pace, and stayed at 76 ms. Steps that no listed deadline would fit now count only after five minutes.
The price is that machines which really are so slow wait that long.

## Who votes

Each tenant has one vote, so that one with many guests cannot lengthen the deadline of all. But a guest votes only while it is busy enough to fill windows, and [an attack](attacking-the-second-schedule.md#the-cluster-measures-its-deadline) showed
that among quiet tenants one busy one is the median. We left that: to let quiet guests vote would pull the deadline down to what idle machines need, which is the cliff's side.

## Later: the spread, and not a multiple

On one quiet machine the second copy had a median of 4.7 ms and a p99 of 6.9. Times 1.9 that is 13.1, so the cluster chose 17 ms, and p99 was 29 with hardly a slip. But most of those 6.9 ms are the path, which does not vary. Only the spread says how far the tail goes.
The record of ten machines has 7.2 and 13.6, and needs about 27. The median plus three times the spread gives 26.4 there, and 11.3 on the quiet machine.

Quiet guests now vote too, with the steps of their last five minutes. They share hosts and gateways with busy ones, so we had been wrong to think that they see idle machines. **But the slowest of ten steps is no 99th percentile**, as a fresh attack pointed out: they voted 17 ms on the record.
The fewer the steps, the further the slowest is now carried. On the record that gives 17.6 ms with four steps, 22.1 with ten, 27.6 with thirty and 27.7 with a hundred. So a guest votes from ten steps on.

A new cluster now waits ten seconds, not six. In one run its first four had chosen 17 ms, and that alone is over 1% of a ten-minute run.
