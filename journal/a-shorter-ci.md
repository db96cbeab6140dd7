# A shorter CI

CI took 25 minutes on 32 cores, and the aim is twelve with warm caches. `tests/costs.txt` listed 8,120 s, of which 5,236 were unit tests under the sanitizers.

| change | what it saves |
| --- | --- |
| The thread sanitizer skips unit tests that start no thread | 2,519 s of the listed costs, and building those programs |
| Sanitized unit tests are built at `-O1` | In an earlier trial the schedule's fell from 50 s to 6, and the gateway's from 94 to 49. A batch compiles in 55 s, not 37. |
| The two longest simulations run beside the first two phases | The first phase no longer lasts 330 s for one test |
| One old release is built, not three | Two builds, and [stored data](pinning-what-old-releases-did.md) takes their place |
| Formats 3 and 4 no longer run | Two reruns of the replica's and the gateway's unit tests became one |

None of these was timed alone.

**A skipped suite must prove that it starts no thread.** In the plain build such a program is linked with a `pthread_create` that aborts. That at once found two suites that we had thought single-threaded, those of the compiler and of traces. They are marked `THREADS`, and the thread sanitizer still runs them.

**Plain unit tests stay at `-O0`**, since they are compiled far more often than they are run.

## Considered, and left

| idea | why not |
| --- | --- |
| Start each test as soon as its program is linked | Tests would share the machine with builds, which is how they failed on correct code before. |
| Port cluster tests of pure logic to the simulator | Not begun. |

## Measured

These are single runs on 32 cores.

- **With a cold cache of the lint, and half of the sanitized builds to do**, the builds and the lint took about 30 minutes. The last six waited for one batch of the replica's unit tests, on which clang-tidy's analyzer spends over 1,300 s. Smaller batches for the lint would end that.
- **The phase `compute` took over seven minutes.** New test files had shifted the shards, so `tests/costs.txt` no longer started the longest first, and one shard under the address sanitizer still takes 321 s. Shards should go by measured time.

So the aim of twelve minutes is not met, and no warm run has been timed whole.

## Sharing the machine

The first whole run on an idle machine, with warm caches, took 1,637 s, of which the tests were 1,485. The phases ran one after another: about 830 s of `compute`, which ended with one shard alone, 430 of `cluster` and 230 of `quiet`.

| change | why |
| --- | --- |
| `compute` runs at idle priority beside `cluster`, and the fuzzers beside both at the usual priority | Clusters mostly wait. We had left this because the fuzzers run for a fixed time, which a pool of their own answers. |
| Costs are kept for a program, and not for each of its shards | A new case moves the others to other shards. |
| Under a sanitizer, six shards share the 60 logs of `MixedFeatures` | It took 25 s in the plain build, and about 600 under the address sanitizer. Its profile is flat. The plain build still demands that the logs reach every feature. |
| The lint cuts up batches of over 64 KiB | 236 batches in place of 217, and none that runs alone for minutes. |

The risk is that tests of real processes fail beside that load. So we ran the whole CI beside eight builds, at a load of about 110 on 32 cores. Two of 916 such tests failed, and both had a cause: a message that depended on one instant of the program, and a test that sampled sockets too slowly. Three sanitized shards got so little CPU that they timed out. A second run of the clusters at that load had no failure.

On an idle machine, the tests then took 754 s, and all passed. `cluster` took 419 s, `compute` 541 beside it, and `quiet` about 210. The whole run took 1,176 s, of which 417 were the lint of the batches that a change to the controller's headers had touched. With nothing to build or lint it would take about 13 minutes, so the aim of twelve is still missed. A lint of everything took 27 minutes beside other work.
