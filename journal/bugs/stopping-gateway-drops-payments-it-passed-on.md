# A stopping gateway dropped payments that it had passed on

Script: `stopping-gateway-drops-payments-it-passed-on`

Found by: a model's outside check of the mends of planned moves.

**How it showed.** Ten cards were charged, and their clients' connections closed with no response. In `stopping-gateway-takes-payments-and-drops-them`, a gateway that stayed for a claimed reply took new payments, and dropped those.

**Cause.** It gave passed-on requests 2 s. And it stopped taking clients only once its relay was idle, which a claim put off.

**Mend.** It stops taking clients at once, and stays until its relay is idle and they have their replies. That replaces the count of claims.

**Test.** `PlannedSteps.a_gateway_that_stops_stays_for_*`

**Cost.** A stop takes as long as the slowest open request, up to a minute.
