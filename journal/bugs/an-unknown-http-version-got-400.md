# An unknown version of HTTP got 400

Found by: a model's outside check.

**How it showed.** `GET / HTTP/3.0` got 400, where the manual says 505.

**Cause.** llhttp refuses a version that it does not know, before Tercet's own check.

**Mend.** That refusal has status 505.

**Test.** `BadRequestsAreToldWhatIsWrongAfterTheGoodOnesAreAnswered`

**Cost.** None.
