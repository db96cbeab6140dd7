# Tests that changed with the fixes of withdrawals, restores, bounds and languages

Each change to an existing test was read by a model that did not write it. The verdicts come from reading the diffs.

| test | change | verdict |
| --- | --- | --- |
| `DearGuest.IsGivenOnlyAFewOfItsFirstBurst` | It is an expected failure again, since [the skipping of saved requests](replicas-cut-a-queue-short.md) was undone. The tests of that skipping went with it. | **Weaker.** The check of a lasting flood has no successor. |
| `rotation.ByHand.no_step_is_taken…` | A new `node.crt` alone is no longer a fault, so it tears `node.key` too. | As strict for what it shows, but **it lost a scene**: a whole key that does not match its certificate. Nothing shows that a rotation waits for a node that has only the new `node.crt`. |
| `TenantsTokens.AreInDoubtOnly…` | This new test failed, and then gained a simulated wait of 0.5 s. | **Eased.** It matches the design, whose window of 0.4 s is now a known issue. |
| `Http2Partners.ACallThatIsAlwaysRefused…` | It became two tests, since its first half asserted the bug. | As strict |
| `Outbox.TakesANewKeyOnly…` | It compares all later headers exactly. | Stricter |
| The simulator's etcd | It refuses over 1.5 MiB. | Stricter |
| `test_open_archives.OldEtcd` | It became `final_refusals.UnderAnOldEtcd`, and waits for conditions in place of 45 s. | As strict |
| Two of `AnEtcdOfFormat5` | They lost their marks. | As strict |
| The open bug of a failed deployment of shards | It became `shards.FailedDeployments.a_shard_has_answered_no_other_guest`. | As strict |
| The open bug of `RepeatsOfSiblings` | It demands the exact refusal. | Stricter |
| `an_object_that_cannot_be_read…` | Its body moved into a function. | Unchanged |
| `Http2Test.ARequestThatWasResetCounts…` | Its second half became a test of its own, since a full connection is now retired. | As strict |
| The open bug of clients and a new authority | It became `rotation.Clients`. The open one keeps an authority that 0.3.0 made. | Stricter |
| `ops.package`, `HedgedCallTest`, `ops.openapi` | They gained checks. | Stricter |
| `MachineCode.RunsOutOfStackAtTheSameCall` | Its depths follow the new limit. | Sound. The two engines are no longer compared at the limits of format 5. |
| The open bugs of nested JSON in Go, and of `TZ` in C | They are ordinary tests. | Stricter |
| `RegisterChoice.AnotherSitesRegisterIsMerged…` | It expects the new order of origins, and the cut. | Slightly stricter |

Three late changes had no second reader. `test_untrusted_urls.py`, which is new, took another guest when its rule was narrowed. `Outbox.TakesANewKeyOnly…` then came to expect the mark `as-before`. The new expected failure of `ResponseRoom` was replaced by `StalledResponses`.

## Failures that are not traced

- `ClientTest.ARequestThatWaitedForItsConnection…` failed once in ten runs under stalls. By reading, a stall lets both of its timeouts pass together.
- `planned_steps…no_room_for_results` failed in three of seven runs on starved cores, once before these changes.
