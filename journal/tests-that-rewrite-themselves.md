# Tests that rewrite themselves

The transcripts and the golden files are both brought up to date by one command, because the protocol was about to change. The danger
of such a test is that somebody rewrites it, and so approves a bug without seeing it.

## Transcripts

Two things guard against that. Each story prints only the topics that it is about, so a difference stays small enough to read. And each
has `expect` lines that state its point, which rewriting cannot make true.

We planted four bugs and ran the transcripts *with rewriting on*: recovering from one intact seat, deciding while a seat is down, saving
on the old quorum alone during a swap, and keeping a replica that had run a truncated entry. Three were caught. The fourth was not, because
the other two replicas outvoted the wrong one, and the client still got the right total. That story now expects the replica to start over, and catches it.

A story can also pass and be untrue. The first "one slow host" said in its comment that the host proposes late, but the output showed no
proposal: the offer that the host had made at its admission still covered the batch. Only reading the output found that.

## Golden files

Samples written by hand would miss a new message, since nobody has to add one. So they are made from each struct's list of fields, and each
variant's list of alternatives. A field's value depends on its place in its struct. We considered a running counter, but then one new field
changes every later line; and a hash of the field's name, but then a renaming looks like a change of format. Such samples cannot see enumerators
change places, so those are listed by hand.

The snapshot's guest is written in WebAssembly text, so that a new compiler does not change the file. Six planted changes to what is
written or read were all caught.
