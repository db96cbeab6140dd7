# Signing the log

## The problem

A payment of 100 got its 202 while one seat was down. One bit flipped in a second seat's memory, the gateway died, and the payment was carried out as 900.
The new gateway had taken the first of two logs of equal length, and passed it on to the third seat. Two replicas then agreed.

The vote protects outputs, and block checksums protect disks. Nothing protected the one step at which a single host's bytes become everybody's.
An intruder on a host could use the same step on purpose.

## Which MAC

The gateway's core thread signs every byte that clients send, and a new gateway checks up to 24 MiB for each of its guests inside the 2 s pause. So speed for large inputs decides.
The best of 15 runs on an AMD EPYC with SHA instructions, in microseconds:

| inputs | 64 B | 600 B | 24 KB | 1 MiB |
| --- | --- | --- | --- | --- |
| HMAC-SHA-256, OpenSSL | 1.11 | 1.91 | 15.1 | 591 |
| keyed BLAKE2b, libsodium | 0.42 | 1.26 | 37.5 | 1,626 |
| **Poly1305, under a key that BLAKE2b derives from the header** | 0.52 | 0.72 | 7.1 | 243 |
| XXH3, which is no MAC | 0.01 | 0.05 | 1.5 | 57 |

Poly1305 must never sign two bodies under one key. The header holds the guest, the epoch, the index and the previous MAC, and one gateway seals each index of its epoch once.

Public-key signatures would let hosts check too. They were not tried: one costs tens of microseconds, and a whole reply costs 54.

## A MAC alone was not enough

Each of these came from asking what a liar could do with nothing but true entries.

| the liar | without the rule | the rule |
| --- | --- | --- |
| splices in an entry that was sealed once and never saved | an input is replaced | each MAC covers the one before |
| claims a late epoch, and gives an old, true log | the log of the honest seats is cut | the log must end where it was claimed to |
| gives only its last few entries | a batch that waits for its decision is never decided | the log must reach back to the first entry, or to an agreed snapshot |
| claims the longest log again after each refusal, or never sends it | the guest never recovers | it is passed over once the other two are enough |
| is the only seat with a clock reading, and adds a day | every idempotency key expires, and repeats are charged again | a lone reading may not lead the calendars |
| supplies a state under the name of the first checkpoint, which needs no agreement | a replacement starts from a made-up state | such a snapshot is refused |

A review by someone else found three holes in these rules. The first lost data.

- **A claim that meant two things.** Logs were ranked by the last epoch in a seat's list, and checked against the epoch that the list gives to the last entry. A liar listed a late epoch that began *after* its last entry,
  won the ranking, and passed the check with a short, true log. Both honest seats were then cut back to it, though both had answered in time. No random change of one field had made that claim. Once the simulator's intruder made it,
  4 of 300 seeds failed. The check now uses the function that does the ranking.
- **Patience without end.** A source got more time for each byte that it gave, and a liar can keep every entry that it was ever sent. Now only the first 24 MiB count.
- **Two doubted seats.** If an honest source was slow and the liar came next, both were doubted. The third seat was not enough, so the gateway waited for the liar for good. Now a new doubt ends the last one.

## What a refused seat counts as

My first plan was to count it as an empty disk, so that the other two would do even after a restart. That is wrong for a seat that is only slow: with one old disk beside it,
a saved input would be lost. Counting it as silent needs no new rule of quorums. But then the case that began all this would wait for ever, since the third seat had restarted and all three are needed.

So hosts check their own entries as well, by a checksum that needs no key. An honest host with a flipped bit finds it, drops the entries from there on, and says truthfully that it is no longer whole.
It leaves its disk alone until it is sent new entries, because that copy is probably sound.

Two other ways to repair a seat were weighed, and not built. Cutting the log of every seat that is outvoted would leave saved inputs on one disk after a mere flip in a replica.
Having the gateway fetch and check an outvoted seat's log needs new states in the protocol, and up to 24 MiB on the wire.

## What the simulator found

At first a host checked its log only when it was fenced, and I trusted the vote for the rest. With entries damaged as they arrived, 11 of the first 250 seeds failed the audit.
No reply was wrong. But an input had been acknowledged with one sound copy, or a replica had been given other bytes than its peers and nobody ever noticed. Now a host also checks an entry before it logs it, and before it runs it.

That left out the batch that waits for its decision. If its index was damaged meanwhile, no decision fitted it, so it was never run and never checked again.
Its replica stood still for good, while its seat went on logging and was reported as voting. Two seeds found that, as replicas that never agree. The waiting batch is now checked with each plan.

## What it replaced

A snapshot from another host used to be checked by searching the log for its agreement. That had two exceptions, for an agreement that was lost with its gateway and for a forced recovery,
and in both the snapshot was taken on trust. The MAC stays with the snapshot, so the search and both exceptions are gone.

The hash itself is still a sum of XXH3 digests under a key that the seats know. An intruder who can build a collision is not stopped. A cryptographic hash of every changed page would cost about ten times as much, by the table above.
