# Tests under stalls

**The problem.** CI refused release 0.4.0 four times, each time over two or three tests of 1,400, and no test failed twice. Its machine lost up to half of its cores to a hypervisor. To fix only the tests that CI named would never have caught up.

**The method.** We ran the tests of real processes while their processes were frozen at random: a quarter of them, or one time in ten all, for 20 to 300 ms, with 50 ms between stalls. Those stalls are made up, since we had no trace of real stolen CPU. `tools/run-tests --runs N --stall 300` does the same. The machine was busy with other work throughout, so the rates below are harsher than CI's.

## The runner

| option | verdict |
| --- | --- |
| Unit tests at idle priority beside the clusters, as before | It fills every core while clusters run, which is when a hypervisor steals most. Dropped. |
| CTest's `--test-load` | It goes by the load average, which stolen CPU hardly shows. |
| A wrapper that waits before each test | Its wait would count against the test's timeout. |
| Start each test from the runner, through its own CTest | Chosen. Clusters get four cores each and quiet tests eight, and up to twice that while CPU is stolen. A run that is late packs them more densely, so that it ends within its limit. |

The gain was not measured by itself, since no CPU was stolen while we worked.

## Whole passes

| pass | tests | failed | traced to |
| --- | --- | --- | --- |
| 1 | 886 | 14 | 7 in five minutes in which the machine ran out of memory, and froze everything for up to 36 s. The other 7 are in the table below. |
| 2 | 897 | 5 | 3 in the table below, a class name that clashed, and a package that the checkout lacked. |
| 3 | 932, with `promises` | 3 | All in the table below. |
| With no stalls, 56 at once | 931 | 0 | |
| The sanitized clusters, twice | 50 | 0 | |

## Each test

| test | before | after | cause |
| --- | --- | --- | --- |
| `rolls_with_calls`, an older controller | 9 of 20 | 1 of 287 | **Product:** [the election](bugs/an-older-controller-won-the-election.md). In the one failure since, etcd was frozen for 0.54 s, and 0.3.0 waits for nobody. The test had been deleted, and is back. |
| `tsan/sanitized.call_results` | 0 of 18; 6 of 6 when forced | 0 of 30; 0 of 6 when forced | **Product:** [a planned move lost replies](bugs/planned-move-beside-slow-hosts-loses-replies.md). That CI's move was a planned one is inferred. With one gateway, 3 runs of 23 then met a reset connection, which the test now repeats. |
| `promises`, `promises.roll`, `promises.commerce` | | | [Their own page](the-promises-on-noisy-machines.md). One cause was in the product. |
| `languages.go_jobs.Jobs` | 0 of 8; 15 of 21 on 0.3.0 | 0 of 20 | **Product:** [one pause slowed a timed job for good](bugs/one-pause-slows-a-guest-with-a-timed-job.md). These runs show no gain, but its script does. |
| `languages.templates.JavaScript` | 8 of 81, with 14 at once on four cores | 0 of 40, with four at once | Test: its tries of 2 s cannot be answered on the top rung, and it took its bank to be punctual. Four of the eight were not traced. |
| `fork_jobs`, an overdue step | 4 of 120 on 0.3.0 | 0 of 120 | Product, and fixed before. A new unit test fails 16 seeds of 16 with the old rule. |
| `withdrawn.Doubts`, an old etcd | | 0 of 100 | Test, and fixed before. |
| `rollbacks`, former seats | 1 of 100 | 0 of 100 | Test: it could be held up between two kills, and a host then heard of the first. |
| `asan/unit.replica.1` | | | A full pool of the sanitizer's frames, fixed before. Its two tests that compared CPU times now count work. |
| `greedy_tenants.Fetching` | 6 of 30 | 0 of 30 | **Product, and open:** [late outputs keep requests waiting](bugs/late-outputs-keep-requests-waiting-for-a-call.md). |
| `stored_calls`, a call outlasts its timer | 1 of 1 | 0 of 18 | Test: a stall stops the guest's clock, so the result may win. |
| `witnesses`, before the rebuild | 1 of 1 | 0 of 20 | Test: a gateway restarts when etcd goes back, and refused the connection. |
| `old_etcd`, only an operator deletes | 1 of 1 | 0 of 20 | Test: it awaited one host's snapshot, and relied on three. |
| `standbys`, a slow network | 1 of 1 | 0 of 20 | Test: a standby that stalls with the victim is passed over, and stays the fourth seat. |
| `archive_quorum`, former seats | 1 of 2 | 0 of 20 | Test: the status excuses an archive's lag of 2 s, so the archiver was killed before it had the payment. About 60 scenes share that wait, which now reads the lag. |
| `http`, a spinner on each host | 1 of 2 | 0 of 20 | Test: the leak meter raised the rung between its two medians. |
| `seat_down`, two lost disks | 1 of 2 | 0 of 20 | Test: with archivers the guest can recover with no force. Why the gateway then has enough of the log was not traced. |
| `host_faults.AStormRages`, a machine vanishes | 1 of 5 | | A true bound on time. The pause was 2.46 s against 2, and the only controller was frozen for 0.75 s of it. With no stalls it is 0.6 to 0.75 s. |
| `gateway_faults`, a paused gateway | 1 of 3 | | A true bound on time. The stall was 2.58 s against 2.5. With no stalls it is 0.66 to 0.73 s. |
| `host_faults.TwoHostsAreSlow` | 1 of 27 | 0 of 20 | Test: stalls gathered its replies into fewer late batches than it counted on. |
| `leak_meter`, slips count from the deployment | 3 of about 47 | 0 of 20 | Test: a slip costs no bits if the third host is late too, which we infer. It also read the slips before the moved guest had resumed. |
| `leak_meter.SlowDisks` | 1 of about 29 | 0 of 20 | Test: later stalls added bits after it had read the rung. |
| `archive_witnesses`, archivers with no room | 1 of 3 | 0 of 20 | Test: either of two refusals is right, by which archivers hear each other first. Both orders were forced. |
| `archive`, a site destroyed under load | 1 run of CI, with no stalls; its first step alone 3 of 72 | 0 of 80 of that step | Test: `tercet up` can return 0.1 s before the leader has the register, and the test took the API's 503 for its token. Every new cluster now waits for that. Three passes under stalls had missed it. |
| `unit.bench`, with stops of 60 ms | 3 of 87 | 0 of 247 | Test: its load was timed from before its stream began. |
| `instruments`, a paused host | 5 of 14 | 0 of 20 | Test: its pauses were no longer than the machine's own. They now last 1 s, with the same limits. |
| `data_at_rest.RestoredStates` | 2 of 14 | 0 of 20 | Test: it cut a host off before that knew of its seat. |

## What to look for in a new test

- A 503 or 504 from a bare `request`, where the scene needs an answer. Use `insist`.
- A try of 2 s or less. After many stalls the leak meter holds each reply for just over 2 s.
- A kill just after a command, before the disk that the scene relies on has the change.
- A second gateway, controller or spare host that the scene does not need. The controller may use it unasked.
- Two times that are compared. Count work instead, or use the simulator.

## Our own mistakes

- Nine checkouts that built and tested at once ran the machine out of memory, which spoilt half of the first pass's failures.
- Those checkouts later filled the disk, and two builds failed.
- A binary was linked anew while a pass used it, and 21 runs failed to start it.
