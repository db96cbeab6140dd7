# What the mends of calls broke

Script: `former-gateway-undoes-a-later-write`, `a-204s-body-answers-the-next-call`, `small-chunks-fail-a-call`, `move-turns-a-409-into-a-failure`, `one-tenants-responses-ration-anothers-calls`

Found by: a tester of the gateway's fixes

| how it showed | the cause | the mend | the test |
| --- | --- | --- | --- |
| A guest had 200 for `PUT 1` and then for `PUT 2`, and the store held 1. | Its former gateway went on [repeating](a-repeated-call-looked-refused.md) the first call after the guest had left, or been stopped. | A call is sent late or again only while its epoch lasts and has a quorum. | `OutboundCallerTest.NothingIsSentAgainWhileTheGuestMayHaveAnotherGateway`, `OutboundCallsTest.ACallMayLeaveOnlyWhileItsEpochLastsAndHasAQuorum` |
| A gateway that was cut off went on repeating a call for 3.5 s. | It took its quorum for granted until its links had been silent so long. | A repeat needs an entry that two seats have saved in the last 250 ms. An idle guest gets an empty one for that. | `PromisesOfCalls.NoneIsRepeatedUnlessTwoSeatsHaveJustBeenHeard` |
| 8 of 400 calls that were answered got status 0. | The partner sent a body after [its 204](responses-that-have-no-body.md), which was read as the next response. | A connection is closed after a 204 or 304 that announces a body. | `ClientTest.NoRequestFollowsOneWhoseResponseAnnouncedABodyThatItMayNotHave` |
| Streamed JSON of 17 KB gave status 0. | [The bound on padding](calls-stalled-the-gateway.md) allowed one byte of framing for each of the body. | It allows five, which chunks of one byte need. | `ClientTest.AServerThatPadsItsResponseWithoutEndIsGivenUp` |
| A true 409 became status 0, after 30 s. | A repeat was judged by its status alone. | A response with `Idempotent-Replayed: true` is the outcome. | `OutboundCallerTest.AReplayIsTheOutcomeWhateverItsStatus` |
| Beside one tenant's large responses, another's 150 calls a second took 600 ms, or failed. | Reading those left the core thread no break, so every guest was held to 50 calls a second. | That reading no longer counts, and the rate is 200. The median is 40 ms. | `OutboundCallerTest.AnothersResponsesThatLeaveTheLoopNoBreakRationNoCalls` |

**The cost.** A connection for each such 204 or 304. An idle guest's repeat waits 0.1 s longer.
