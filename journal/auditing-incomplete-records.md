# The audit knows when each node was recording

## The problem

Half of the promises are broken by something that did *not* happen: no second log, no second copy. But records
have holes. Recording starts mid-run, a killed node loses its buffer, and a wiped one loses everything. The runs
that most need an audit are those with the most holes.

## Options

Weighed on paper:

1. **Trust the gateway's word.** It records the proposals and copies that it heard, and has no holes that matter to
   itself. But then a host that proposes before it has synced, or a gateway that miscounts, passes.
2. **Make records complete**, by syncing them with the log. That changes the timing which is being audited, and
   does nothing for a wiped disk.
3. **Record the time covered.** A recorder writes a block every 100 ms, empty or not, which says "this is all that
   I did from here to there". An unbroken run of blocks is a *testimony*. A missing event is a violation only if a
   testimony covers the whole time in which it must have happened. Otherwise it is counted as not checked, with the reason.

We chose 3. A full buffer simply ends a testimony, so the recorder never has to wait. And since stamps on one machine
share a clock, the audit can see an acknowledgement that came *before* the second sync, not only one without it.

## What it gave

Nine hosts, four guests at 5,000 requests/s for 60 s: 8.5 million events in 219 MB, and nothing left unchecked. With
a gateway killed under load, 2 of 18,485 decisions could not be timed, because their sealing died with it.

## What was wrong at first

The audit was written from the design, before the protocol ran, and its 18 doctored records all behaved. The simulator
then found it calling correct runs wrong, in two ways. While a seat is swapped a vote needs two of the old seats and two
of the new, so the second copy to arrive is not always the one that carries it. And a replica that is catching up logs a
batch without proposing for it, so proposals alone undercount the logs. Both needed more evidence in the record
(`next_seats`, `Logged`), not a looser check.

## What it cannot say

Whether a pause of over 2 s was allowed depends on whether a host was free, which no record shows. It is listed, and
is a violation only when the caller says `--max-pause`.
