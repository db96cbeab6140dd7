# Keeping 300,000 idempotency keys in the replicated state

**The problem.** At 5,000 requests/s the table turns over once a minute. It is hashed and written to
disk at every checkpoint, rebuilt inside the 2 s pause, and touched by every request on three hosts.

Figures are from `benchmarks/replica`, on a machine busy with other builds. Times per request are
thread CPU time.

**Records in a queue, index outside.** A hash table in paged memory would be simplest, and was not
built: 10,000 random insertions between checkpoints would dirty most of its 10,000 pages. So the
records are appended to a queue, and the index is ordinary memory that a restore rebuilds. A
snapshot after 10,000 payments is 1.4 MiB and takes 0.5 ms. The price is paid at restore: 47 to 64 ms
for a 64 MiB guest with no keys, and 110 to 146 ms with a full table (106 MiB).

The queue is a chain of reused blocks. One ring would in time touch all of its 293 MiB, though small
replies need 42 MiB.

**One index or many.** Both were run:

| index | longest batch while filling | CPU per payment |
| --- | --- | --- |
| one `flat_hash_map` | 9.7 to 11.3 ms, in all four runs | 3.4 to 3.6 µs |
| 64 of them | 0.3 to 0.5 ms in five runs of six, 5.0 ms in one | 3.3 to 4.1 µs |

All three replicas rehash at the same request, so the median would not hide an 11 ms stall. We kept
64. We did not find the cause of the 5 ms run. Keys cost about 0.9 µs a request in all. In the
profile, SipHash over the body and the table itself have about equal shares. XXH3 would be faster,
but clients choose these bytes.

**UUIDv7 from a fast clock.** To answer 410 for every forgotten key, it is enough to keep the newest
timestamp that was forgotten. But then one key stamped four minutes ahead, once dropped, refuses
everybody's fresh keys until that time comes. Not counting such a key would let it be charged twice.

So a dropped key raises the mark only if its stamp is in the older half of the time that it was
remembered. Others go on a list of at most 4,096 until that is so. When the list overflows its
earliest entry raises the mark, which is always safe. Keys over five minutes ahead are refused, so
what remains is this: a caller who sends over 4,096 future keys, and enough others to push them out
of the table, can keep UUIDv7 users out for up to five minutes after it stops. It cannot cause a
second charge.

**A limit that the starting design did not have.** 300,000 replies of 1 MiB are 293 GiB, so the table is
also bounded at 1 KiB a key on average. The guest's documentation says so.
