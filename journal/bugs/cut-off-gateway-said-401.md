# A cut-off gateway said 401 to the right token

Script `cut-off-gateway-says-401-to-the-right-token`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A guest got a new token while one gateway was cut off from etcd. There, 20 of 20 repeats of a paid order got 401, which is final.

**Cause.** The gateway asked whether its directory was fresh before a 404, but not before a 401 or 421.

**Fix.** It gives 503 with `Retry-After` in their place. Passing the request on unchecked would have served it, but would let strangers use a guest's share of its gateway whenever etcd is down.

**Test.** `FrontTest.AGatewayThatIsOutOfTouchTurnsNoCallerAwayForGood`.

**Cost.** While etcd is down, a wrong token gets 503. A gateway notices a cut within a second, and can still give 401 to a token that is newer than that.
