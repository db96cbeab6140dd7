# Patches in snapshots

## The problem

Snapshots were half of what hosts wrote in [`lost-hosts`](what-stops-lost-hosts.md), and allowing more log between them had gained little. A record of each write showed why.

Each request of a large guest changes one word in each of eight pages, so about 1,500 requests touch all of its 48 MiB. Every snapshot of such a guest was therefore whole, at any interval. Three bounds call for one: 12 to 24 MiB of log, 200 million instructions, and 15 to 30 s. The busiest guest stored one every 2 to 8 s, and the quietest every 17 s, which is close to the bound on age. Lifting one bound only hands over to the next, and a replacement within 2 s or the repair of corruption needs each of them.

So snapshots had to become smaller, and not rarer.

## What we built

A page that has changed in a few words keeps its slot. The words go to a *patch*, and the patches of 32 slots share one page of the file. [The manual](../docs/formats.md#snapshots) has the layout.

The record is of a quarter of the scenario, with its files in memory, on a busy machine. Each figure is of one run.

| | before | with patches |
| --- | --- | --- |
| Clients sent, MB | 485; 504 | 473; 493; 469 |
| Snapshots, MB | 3,420; 3,941 | 1,047; 1,023; 1,076 |
| Of those, the twelve first ones | 634 | 634 |
| A large guest's later snapshot, MiB | 49 | 2 to 4 |

At full size snapshots went from 15,400 MB to between 4,200 and 4,500, of which the first ones are 2,530. After those, they take about 25 MB/s.

## The choices

| question | answer | why |
| --- | --- | --- |
| What is a page compared with? | Its slot, read back through the page cache | A second copy in memory would double the state. After a piece in which no page could be patched, only one page of each piece is read. |
| Where are patches kept? | In the file, and all in memory, up to 4 MiB | The scrubber mends them from memory, as it does the index. Readers, transfers and hashes still see whole pages, so no message changes. |
| Does a patch hold new words, or differences? | New words, and it never loses one | A damaged slot can then be mended with the whole page, from the replica or another seat, while the next snapshot is being written. |
| How long does a patch last? | At most 32 snapshots | What a guest has erased lies under its patch, and the manual says that later snapshots replace it. This costs 1.5 MiB of the 3. |
| Which guests get them? | Those whose last snapshot changed 256 pages, and an eighth of all | A page that changes once would be written twice. Quiet guests, and those that only add keys, write what they did before. |
| In which format? | Only once the state is of format 6 | Until then the host may go back to 0.3.0, which cannot read such a root. |

We did not build one list of all patches, written anew with each snapshot. It is simpler, but a guest that has gone quiet would write a mebibyte for each changed page.

## How it was checked

`PatchedSnapshots` and `SlotPatches` are the unit tests. The simulator's guests are too small to get patches. So we also ran 1,500 seeds, and 60 of each of 19 stories about corruption, forgery and formats, with the least size of a change set to zero. One seed failed, and fails in the same way without this change.
