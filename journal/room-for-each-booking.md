# Room for each booking

**The problem.** [The first reserve](a-full-store.md) was a fixed 4 MiB that any commit could use. On a real cluster, with 60 charges open and a timer that stored all it could, none of the 60 was booked, in Go or in JavaScript. Large receipts did the same with no timer, and so would 10,000 open calls.

These were reasoned, and only the last was built:

| | why not |
| --- | --- |
| Stop timers while the store is full | A handler may sleep before it books. Go reads the clock itself, so the clock would have to stand. |
| Let bookings go beyond the quota | Placement, backups and mounting all rely on the quota, and the overdraft needs a bound too. |
| Keep the worst case for each call | One put can split a page at each level, 20 KiB in all. For 10,000 calls that is more than the default quota, and a receipt may be larger still. |
| Keep the largest booking seen, for each call | One receipt of 1 MiB among 1,000 open calls would make a healthy store look full. |
| A setting, or a call of the SDK, that states the size | Whoever does not know of it still loses records. |
| **Keep twice the mean, and a shared margin that only bookings may use** | Chosen. The margin takes up the splits and the outliers. |

It replaces the rule that held requests by decoding every open call.

**Which commit is a booking?** The first after a result is read. The earlier entry called that a guess, and in two runtimes it would be. Go may run a timer between reading a result and waking its caller, so `Transact` now yields to that caller. JavaScript may run an overdue timer just after a result that needed no booking, so it first makes an empty commit.

**Where the state lives.** A commit's outcome now depends on the open calls. The engine knows those, but a crash's replay runs without the engine. So the list is part of the process, and is undone and backed up with it.
A new program at first began with an empty list. But it gets the results of the calls that an upgrade leaves open, so it now inherits the list. That was our guess at why five seeds in 1,000 failed after an upgrade, and it was wrong. There the quota had grown, and the story's guest deleted over 1,000 keys in one transaction.

**Tests.** With the old rule put back, four cases of `FullStore`, both of `test_full_store.py`, and 13 of 18 seeds of the story `full-store` fail.
That story's guest at first failed 3 seeds of 40 by its own fault: it kept the store full for a call that it had yet to make, and trapped when that was rightly refused.
`BooksEveryChargeThatLeftThoughNewWorkWouldUseUpTheRoom` now makes one payment first, so that its 200 calls are still open together.

**What is left** is in [the manual](../docs/store.md#a-full-store): the host cannot know that a booking will be far larger than those before it, or that a commit after a sleep is one.

## Details

The reserve as it stands in format 6. Each open call other than GET and HEAD adds 4 KiB to it, plus twice the mean size of the commits that followed recent results.

| as the room shrinks to | then |
| --- | --- |
| The open calls' room and the margin | New requests wait for those calls' results. Until a program's first result, they wait as if each of up to 512 calls needed 128 KiB. |
| The open calls' room and half the margin | Only a program that owes may commit more, until those calls have ended. Other commits fail as *full*, writes to files with `ENOSPC`, and further calls are refused. |
| The margin | The store is *full*. Requests may still read, write and delete. No call leaves, but for GET and HEAD. |
