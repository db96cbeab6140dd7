# Held strangers reach a guarded program

Script: `held-strangers-reach-a-guarded-program`

Found by: a model's check of the mends.

**How it showed.** Requests that were sent during an upgrade reached the new program without the token that it brought. And a token that was set just as an upgrade took over got 401 for a moment.

**Cause.** Tokens are checked before sealing, and replicas hold requests after it. A gateway that knew of the takeover also ignored all settings until etcd knew of it too.

**Mend.** The gateway keeps a request unsealed if only one of the two settings accepts it, and judges it once the outcome is released. That begins 250 ms before the upgrade is due, a time that says no more of the hosts than the upgrade's own. A new gateway that inherits the order cannot know whether it was logged, and so begins at once, [even if it was not](inherited-token-upgrade-shuts-callers-out.md). After a takeover, a gateway follows the token in etcd's copy of the order.

| another way | why not |
| --- | --- |
| Refuse such requests with 503 | An upgrade must refuse no request, and this one may fail. |
| Keep them from the moment of the order | A module can take long to load, while the old program should serve. |
| Have replicas check tokens | A client could have had its 202 by then. |

A request that was accepted before the upgrade began [is still delivered](queued-strangers-reach-a-guarded-program.md), as it is across `tercet caller-token`.

**Test.** `AnUpgradeWithAToken.*`, and `test_no_stranger_whom_an_upgrade_holds_reaches_the_program_that_has_a_token`.

**Cost.** Such a request gets no 202 before the outcome, and siblings' calls can pass it. If the upgrade outlasts the reply timeout it gets 503, where it got 504.
