# `tercet bench` kept its own storm of retries going

Script: `bench-keeps-its-own-storm-going`. Part of K33 and K44.

**Found by** a model's outside check of overload, and later by CI: both sanitized runs of `a_rolling_restart_of_every_node_loses_no_request` failed, one with 731,564 retries of 16,932 requests.

**How it showed.** After one gateway had been starved for 12 s, the guests of the healthy ones took 8 to 15 s in the bench, and 24 ms for any other client.

**Cause.** Each request retried by itself, up to six times a second, so a backlog multiplied the load. Each timeout sent the whole guest round by another gateway. On the top rung no reply could come within a try of 0.5 s. Over HTTP/2 each timeout cost a connection, handshakes had no limit, and each overdue request had a timer that polled.

**Mend.** `RetryBudget`: each answer pays for two retries, unless the thread is behind. Beyond that a guest has 1,000 at once and 100 a second. A try waits at least a quarter of its request's age, which changes nothing in the first 2 s of a try timeout of 0.5 s. A timeout reroutes only if that gateway has answered nothing meanwhile. An HTTP/2 connection has one timer, is retired only if silent, and counts against the limit of handshakes.

| step by step | the script's median, 6 to 13 s after the fault |
| --- | --- |
| The budget, longer tries, fewer reroutes and connections | 5.4, 6.1 and 12.4 s |
| And one timer for each connection | 1.0 and 1.5 s |
| And no earned retries while the thread is behind | 37 and 152 ms |

**What it does not mend.** Under the thread sanitizer, on two cores, the rolling restart failed in its one run before and passed in its one run after. On 1.3 cores it failed in both runs before and in one of two after, as the cluster then answers well under the test's 300 requests a second. Eight times the connections did not get it through either. So the sanitized tests with a load now run in the phase `quiet`, with their limits and loads as they were. Other clients that retry without a budget can still keep a storm going: that is K44.

**Tests.** `GuestClientTest.ABacklogDoesNotMultiply…`, `AGuestWhoseRepliesAllOutlast…` and `OverHttp2ItIsNotSent…`.

**Cost.** In a long pause the fault tests' clients now send fewer repeats.
