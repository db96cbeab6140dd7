# Locks and jobs in an overlap

**The problem.** A handler takes a lock, sees in the store that an order is unpaid, charges, and books. Under `--overlap` the new program knows nothing of that lock, and charged again in each run. It also starts the old one's jobs: 5 of 93 payouts were repeats.

No host can mend all of this. A program with such a lock and one that needs none make the same calls to it, and the second is promised an overlap. So the question is who can tell them apart. Only the last option was built.

| option | judgement |
| --- | --- |
| Hold the new program's call | Too late: it has decided to charge. |
| Refuse a call that equals an open one of the old program | It fails honest twins, and misses any with a nonce. |
| Hold a request that equals an open one of the old program | Every request must be hashed in advance. It misses a capture beside a void, and all jobs. |
| No overlap for a program that reads the store and then charges with no commit | It needs no SDK, and catches any kind of lock. But it takes the overlap from each program that reads a merchant's settings. |
| Withhold the calls of the old program's jobs | A job may be a worker that an open request awaits. One that claims an item before it calls would lose that item. |
| **The program says so, and the SDKs do for what they see** | A wrong verdict costs a wait or a refusal, and never a payment. |

**Some reasons last.** A lock that is free now may be taken by an open request a moment after the overlap has begun, and a sleeping job will pay again. So once a program has shown either pattern whole, it never overlaps.
A lock around a token's refresh, or a job that only posts metrics, does not touch the store, and counts only while it lasts.

**Origins.** JavaScript's promises already carried one. In Go, a stack's dump for each call would be too dear, and goroutines' numbers would take a job's children for work. Profiling labels are inherited and cost one store.
They also count a chain's calls: work may call without limit in an old program, so a job that a request began must be caught before the overlap.

**What is left.** Locks that are a channel, a set or a promise; any lock in Rust; Go's mutexes without the overlay; C, unless it says so; and a lock or job whose first use comes during the overlap.
A job that a request began is missed in Rust, where it is marked work, and elsewhere until its fifth call, or if each call has a task of its own.
