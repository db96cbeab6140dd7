# The sanitizer's lost frames

`asan/unit.replica.1` ran past its limit of 1,500 s in CI, and took 105 s alone. Our first guess was that tests at idle priority had starved, and the tempting fix was a longer limit. But the shard had gone on for ten minutes on a machine that was otherwise idle.

CI turns on `detect_stack_use_after_return`, and the run alone had not. With it, a profile had 59% of the time in `__asan_stack_malloc_3`. The sanitizer keeps locals in a pool of frames, and an exception leaves its frames taken until the pool is swept from a shallower call. `HostileGuest.CannotHarmTheHostWithAnyArguments` traps many times and filled the pool. Each later call in that process searched the whole pool, found nothing, and went unchecked. Which tests followed it depended on how the cases fell into shards.

`tests/support/free_lost_frames.cpp` now asks for a sweep before each test. `Feed.ABacklogThatIsNeverEmptyGoesRoundAndLeavesNoBytesBehind`, which follows in that shard, went from 56 s to 3 s, in one run each on a busy machine. No limit changed.
