# What is withdrawn stays withdrawn

**Problem.** Nine scripts brought back a token, a secret or a node by going back: to a file, a moment of the archive, an old etcd, a rebuild or a lost site. Each copy holds the credentials of its time, and nothing remembered what came after.

| option | why not |
| --- | --- |
| A version on the token in `GuestSpec` | Settings keep the format of their last upgrade, so no guest of today would have one. A file outlives its guest, so there is nothing to compare it with. |
| `restore` demands a token for every file | It breaks documented scripts, and does nothing for an old etcd. |
| Remember only the present token, and impose it | A controller that was down during a change would impose a withdrawn one on a rebuilt guest. |
| Write the records only from format 5 | A roll can last for weeks. |
| Give a fork the origins that the newest guest has | Going back twice would lose origins that nobody withdrew, and an intruder's would stay. |

**Chosen.** Two parts.

- `LastingRecords`: a few kinds of record have a version. Controllers and archivers keep the newest on their disks, and write it back. A tenant that etcd does not know is given no token that way, since the witness may be stale.
- `Withdrawals`: each change of a guest's settings leaves fingerprints of what it took away, in such a record. Only a setting that is known to be withdrawn is overruled.

A version is the greater of the last plus one and the calendar's milliseconds. The calendar only orders changes under two copies of etcd.

**Wrong guesses.** An outside check broke the first version in six ways: see [the bugs](bugs/open-namesake-opens-a-restored-ledger.md). Above all, one version for a whole record let a change under an old etcd erase what a late archiver knew. Each setting now has its own, and copies are merged.

**What is left.** With no disk of a controller or archiver from after the change, nothing knows of it. Nor is a change known that an earlier release made. After 1,024 later withdrawals from one name, the oldest is forgotten, though a file's token is then doubted. A tenant's tokens under two copies of etcd are still ordered by the calendar.
