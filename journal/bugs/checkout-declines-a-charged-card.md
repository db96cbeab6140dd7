# The checkout declined a card that its first attempt had charged

Script: `checkout-declines-a-charged-card`

Found by: a tester of calls

**How it showed.** With `ATTEMPTS=2`, the bank charged the card and its answer was lost. The second attempt met the bank's rate limit, and the client got 402 "declined".

**The cause.** After an attempt with an unknown outcome, the example took only 409 for an answer that says nothing of it.

**The mend.** It takes 408, 425 and 429 so too: it tries again while it may, and then says 502 `issuer_failed`. The checkouts in Go and Rust make one attempt, and did not have the fault.

**The test.** `Checkout.DoesNotDeclineACardForARefusalOfALaterAttempt`.

**The cost.** None.
