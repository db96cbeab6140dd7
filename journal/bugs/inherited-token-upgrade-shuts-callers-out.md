# An inherited upgrade with a token shut callers out

Script: `inherited-token-upgrade-shuts-callers-out`

Found by: a model's check of the mend that caused it. It is open, and new since 0.2.0.

**How it showed.** A host was dead, so the upgrade could not begin. After a change of gateway, each request with the present token waited 10 s and got 503.

**Cause.** A gateway that inherited the order [kept such requests](held-strangers-reach-a-guarded-program.md) until the outcome, even if it was in no log.

**A mend was undone.** It kept them only until the outputs of earlier epochs had had their votes, and then went by its log. That [let the former token in](moved-token-upgrade-lets-the-former-token-in.md), which is worse.

**Test.** `AnUpgradeWithAToken.OpenBugThatCannotBeginKeepsNobodyWaitingAtANewGateway` is expected to fail.
