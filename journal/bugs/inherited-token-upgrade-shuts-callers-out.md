# An inherited upgrade with a token shut callers out

Script: `inherited-token-upgrade-shuts-callers-out`

Found by: a model's check of the mend that caused it. No release had it.

**How it showed.** A host was dead, so the upgrade could not begin. After a change of gateway, each request with the present token waited 10 s and got 503.

**Cause.** A gateway that inherited the order [kept such requests](held-strangers-reach-a-guarded-program.md) until the outcome, even if it was in no log.

**Mend.** It does so only until the outputs of earlier epochs have had their votes. From then on it goes by its log.

**Test.** `AnUpgradeWithAToken.ThatCannotBeginKeepsNobodyWaitingAtANewGateway`

**Cost.** If the log was cut behind an upgrade that is still under way, a new gateway takes the former token until that upgrade falls due again. That is reasoned, and was not seen.
