# Two tests of real processes failed now and then

Script: none. Found by: the audit of commit 9f02c04a. Both tests were wrong, and the system was not.

**`test_the_bench_tells_of_slips_and_rungs`** failed 4 runs of 7 on tmpfs. It took for granted that a deadline of 1 ms is missed, but a disk in memory can meet it.
Every sync now takes 10 ms longer during that run, so the slip is certain. The assertions are the same. It passed 7 of 7 on tmpfs.

**`test_a_learner_is_kept_while_it_replays_a_slow_request`** ran out of time on busy cores. Its guest asks for 10,000 million instructions a second, so that a learner gets seconds of work in one piece.
No host can do that, and on a schedule such a guest is rightly slowed: with five copies of the test on two cores, to a 45th of its speed. The test then waited for a clock, and its pieces of work were no longer large.
The guest now has `--release=at-once`, which never slows it. The work, the faults and the limit on learners are the same. Three copies at once on two cores of a busy machine passed, in 26 to 28 s.
A reviewer confirmed that it still fails without the credit for replaying, and asked for a twin on the default schedule, with a speed that hosts can keep. It has one.

**Cost.** No test now has a learner replay 10,000 million instructions on the default schedule. The twin has 1,500 million.
