# A flipped index understated a log

Script: none. A unit test first showed it.

Found by: the audit of commit 9f02c04a

## How it showed

One bit flipped in a host's memory, in the number at which a guest's log starts. The seat then told a new gateway that it was intact, and that its log ended earlier than it did.
An input that only this seat and an absent one held could so be lost.

## The cause

Each entry has a checksum, but the log's own count of where it starts had none, and nothing compared the two.

## The mend

Before a follower acts on a message, a sync, a stored snapshot or a plan, it compares that number with its first entry's index, or with its snapshot's if the log is empty.
If they differ and the entry is sound, it takes the entry's, keeps all its entries, replays its replica, and does not call itself intact until it has caught up. Every entry that is checked must also lie at its own index.

## The test

`FollowerWithAFlippedIndex.*`.

## The cost

One comparison for each of those events.
