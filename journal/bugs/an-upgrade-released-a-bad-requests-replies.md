# An upgrade lets a bad request hold a server

Script: `upgrade-lets-a-bad-request-hold-a-server`

Found by: a tester. At 9f02c04a such a server is held even without an upgrade.

**How it shows.** A server reads a bad request, answers an earlier one, computes for 60 ms and crashes. That is [undone](a-bad-request-held-a-go-server.md), unless an upgrade is ordered in those 60 ms. Then the request gets 502, the upgrade fails, and the guest is held.

**The cause.** `Engine::withholds_replies()` is false from an upgrade's order on, though the old program is only finishing. So the earlier reply leaves, and cannot be taken back.

**Tried, and not kept.** Replies stayed withheld until the old program had finished, and it was run as it is while it serves. That is two lines. The test below then got its 500, and the unit tests of servers and upgrades passed. Neither the script nor the simulator was run on it.
It is not whole: a request that is first read after the order begins no turn. It also lets a finishing program's sleeps reach the keys of timers, and it meets the savepoint that a forced or refused upgrade keeps. None of that was tested, and a mistake there could lose data, which this bug does not.

**The test.** `Listening.OpenBugLetsAnUpgradeReleaseTheRepliesOfABadRequestsTurn` is expected to fail.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
