# A gateway that was cut off took a revoked token

Script: `stale-gateway-takes-a-revoked-token`, `former-owner-passes-on-a-revoked-token`

Found by: a tester of the clients

**How it showed.** One gateway lost etcd and the controller, and still reached a guest's owner. Twenty seconds after the guest's callers' token had been replaced, the old one still moved money through that gateway.

**The cause.** The gateway that reads a request checks its token against its own copy of the settings, and strips it. The owner took whatever was passed on.

**The mend.** A request that is passed on carries a short mark of the token that it was accepted with, or of having needed none. The owner checks that against its own settings, unless the sender's are newer. If it fails, the request gets 503 and is not saved.
The gateway that is cut off still refuses the new token until it hears of it.

A tester of that mend found a second way. A gateway that was cut off, and still took itself for the owner, passed its waiting requests on when the cut ended, and had not kept their marks. It now does.

**The tests.** `Handovers.PassWaitingRequestsOnWithTheTokensThatTheyCameWith`, `RelayTest.TheOwnerChecksTheCallersTokenTooEvenAfterASecondHop`, `RelayTest.AnOwnerThatIsBehindTakesANewTokenOnTheWordOfAGatewayThatIsNot`, and `test_a_token_that_was_revoked_meanwhile_does_not_get_through_it` on real processes.

**The cost.** A new message between gateways, in format 3.
