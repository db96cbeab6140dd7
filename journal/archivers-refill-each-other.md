# Archivers refill each other

A stopped guest has no copies but the archivers'. [Two scripts](bugs/roll-wipes-a-stopped-guests-archive.md) lost one with faults that never overlapped.

## What is copied

| option | verdict |
| --- | --- |
| The damaged file alone | Each archiver cuts its logs at its own moments, and takes its own snapshots. Only modules are the same everywhere, so only those go singly. |
| Feed the log again, as a gateway does | Closed logs lack the summaries that a feed carries, and snapshots would need a host. |
| **Another archiver's runs, whole** | Chosen. Files go as they are, under their names, and one record of the journal takes them over. A flipped bit costs a copy of that guest, less the cold pages that both have. |

## When the copy counts

To copy from whoever answers is wrong. If a1 and a2 confirmed the last entries, and a1 then refills from a3, the quorum of a1 and a3 gives a continuation without them.
A run that has ended, with a recorded stop, proves nothing either: the archiver may have seen an earlier epoch end, and then have been down.

So an archiver vouches only for the longest of so many witnesses that every quorum has one. Until then it keeps a mere copy, which needs `--force`.
The successor of a replaced archiver then writes a new roster with itself in it, since no gateway will.

## A set of one

It has nobody to ask, and is the default of `tercet up`. A second copy of each file would halve its disk, so the scrubber writes parity instead: see `archiver/store/parity_file.h`. A file has none until its first scrub, and cold pages have none.

## What it leaves

- A new kind of record would keep an archiver from going back to the last release, so nothing is refilled before format 5.
- A running guest's feed refills an archiver from the present on, so its earlier history, for `--until`, does not come back.
- A copy keeps its age, and none is made in its last two minutes. At first only the age was kept. But that grows with each catalog, so two archivers could hand an expired guest to each other for ever.
- If each archiver's log of one guest rots within one round of scrubbing, none has a sound one to give.
