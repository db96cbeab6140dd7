# Tests that were changed for the release of 0.4.0

A model that wrote none of the product's code read each changed test, and asked whether it is as strict as before. New tests, and changes that only follow a moved page, are left out.
[The changes before these](tests-changed-for-keys-feed-and-load.md) had another reader.

## Changed since 77292d70

| test | change | verdict |
| --- | --- | --- |
| `RollsWithCalls.an_older_controller_never_follows_a_newer...` | `MixedControllers.*` replace it, in simulated time. The margin under test is 200 ms, which a busy machine can use up. | Stricter in its 50 kills, where it had 6. **Weaker** in that the older controller is this code with a lower format, and not a real 0.3.0. The election's timings are the same in both. The test [has since come back](bugs/an-older-controller-won-the-election.md). |
| `BrokenFetches.an_archiver_fetches_rotten_pages_again...` | It waits for files, and no longer watches sockets. | Stricter in that it sees pages repaired. **Weaker** in that a run passes with no broken fetch if the hosts' restart comes over 0.4 s late. |
| `promises`: `not-sent-again`, `no-invented-failure` | They excuse a late copy of a call, or an unknown outcome, beside a gateway that the machine starved. | **Weaker by decision**, and narrowly. The kernel must have kept that gateway waiting for 0.35 s, and the guest must then have left it. Two new forgeries test both conditions. |
| `promises`: the episodes that count seats | They pause the controllers before they read the seats. | As strict. `no_control_plane` now kills controllers that are already paused. |
| `promises`: `old_etcd` | It also recovers by force a guest whose fourth seat changed under the old copy. | As strict as guarantee 9, which has that limit. |
| `promises`: `rotation-fails-nothing` | It excuses a silence only if the client's own timeout fired, where it guessed that from the silence's length. | Stricter for a connection that breaks late, and right about a timeout that includes the dial. |
| `promises`: `three-machines`, `comes-down` | The first counts a fourth seat where another is vacant. The second lets a guest that owes bits keep its rung during one episode's long computation. | Each demanded more than the manual promises, and now allows one more case, with a new forgery beside it. |
| `16666_requests_may_be_unanswered...`, `8192_repeats_may_wait...` | Requests that are shed are sent again, and every status is counted. | Stricter in the counts. **Weaker** in that the burst need not be admitted at once. |
| `Records.the_original_serves_on_if_the_archive_is_lost` | It kills the gateway too, which a real hold would have left without the guest. | As strict: only the forged scene changed. |
| `Filing.*` | The fixture keeps the former threshold of 32 KiB. | As strict. No test pins the new default of 120 KiB. |
| The timeout of `tests/tenant` | It is 900 s, like the others', and not 180. | It was no demand on speed. |
| `SchedulePage.AndThePromiseHaveTheBound` | It is now `TimingPage.HasTheBound`. | As strict: the figure now stands on one page. |
| `go_jobs.Jobs` | Three cases were added. | The old case is unchanged. |
| `free_port()`, and the sweep of the address sanitizer's frames | Neither changes a demand. | As strict. The sweep restores a check that had silently stopped. |

One change was made and withdrawn. The story `control-lost` was allowed one wait of 0.6 s for silent bystanders, since the guarantees had that as a limit. But 0.3.0 had no such wait, so it is [a bug](breaking-the-release.md#what-broke), and the story keeps its 100 ms.

## Earlier changes that had no second reader

| test | verdict |
| --- | --- |
| `ArchiveBatches.WaitForTheirPeriodUnlessTheyAreLarge` | Stricter than at 6b688480, since 64 KiB must wait, and not just 32. But **no test pins the threshold of 128 KiB**: any up to about 512 passes. The size in the test was raised twice until it passed. A gateway looks at the threshold only when it next sends the hosts an entry, so a lone request's last piece can wait for the period of 250 ms. That breaks no promise. |
| `SlowArchive.*` | Stricter. The model's disk can no longer save up its idle time, and the limits are the same. |
| `Access.a_tenant_sees_its_own_guests...` | As strict. The two new fields are the tenant's own settings and progress. |
| The simulator's stories of keys sent by timing | As strict as at 6b688480 in even seeds, which have no bystanders, and CI runs at least one even seed of each. The decoders' allowance makes the attacks sharper. The same parity also picks the kind of slow host, so neither kind is tried both with and without bystanders. |

## Older cases that were still weaker than at 6b688480

| case | now |
| --- | --- |
| Format 2 in `cluster.migration` | `Format2.a_disk_that_has_only_a_log_is_refused_untouched` is back. **Still weaker:** no gateway or empty host of this release meets a live cluster of format 2, since CI no longer builds that release. Formats 3 and 4 have that scene, through the same check. |
| `AMinuteAfterSlowDisks.AGuestIsBackOnRungZero` | **Left.** The old test passes on this code, in formats 5 and 6. But it failed in 4 of 16 draws on correct code, so any change that shifts the draws could fail it. |
| The lone large request of format 3 | **Left.** This release cannot start such a guest, only restore one. By reading, the cause is the wait for the period that is described above, which any guest can meet. |
| The overlap of a Go program on real processes | **Left.** It needs a Go module built with the SDK of 0.3.0, which CI does not make. Unit tests and recorded logs still cover overlaps. |
| `AnOldCopy.*` and the unit tests that went with them | **Left.** They tested the controllers' own memory of lineages, which the register has replaced, and their stage has no archivers. `cluster.witnesses` has the scenes of former seats and of an abandoned namesake. |
| `disks-go-back` | It did not exist at 6b688480, so it is weaker only than its own first form. |
| The fixed seeds of `promises` | **Left.** A fresh seed would refuse a change for a bug that it did not cause. The long runs take fresh seeds. |
