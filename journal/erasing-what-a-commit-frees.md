# Erasing what a commit frees

## The problem

After a guest deleted a short and a long record, both could be read in the file that `tercet cp` copies out. Deleted bytes stayed in four places: the tail of a rewritten node, a freed page, the tail of a reused page, and a branch, where a deleted key went on dividing two children.

## Freed pages

A chain of any length was freed by changing its last page, so one commit can free a gigabyte. A commit cannot be interrupted, which is why it may change only 4,096 pages. These options were weighed, and only the last was built:

| option | why not |
| --- | --- |
| Overwrite all at once | A purge of large values would keep a host's thread for seconds. |
| Count freed pages against the limit | A purge that works today would fail as too large. |
| Two lists of free pages | Chosen. |

A freed page joins the old list. The commit then overwrites as many as it freed and eight more, within its limit, and moves them to a second list. So what format 5 freed is erased too, with no migration, and a commit that frees nothing never pays for a large backlog. The second list's head is in the last four bytes of page 0, which were zero, so no other field moved.

## Keys in branches

The obvious mend is to replace a deleted separator by the next key. That key may be longer, and then a deletion could split a node and fail in a full store. The next key *cut to the separator's length* divides the children as well, and never takes a page. A branch's first key is never looked at, so it is now written empty.

The test makes each key and value of a numbered label, and after each of 300 random commits demands that the labels in the file are exactly the live ones.

## What it does not reach

Recorded replies, the program's memory, logs, snapshots and the archive keep a record for their own lifetimes. The manual lists them.
