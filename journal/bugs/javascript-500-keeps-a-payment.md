# Javascript 500 keeps a payment

Script: `javascript-500-keeps-a-payment`. K29.

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** A client that got 500 used a new key, and paid twice.

**Cause.** The SDK answered a throw with 500, which means undone.

**Mend.** It answers 502, as Go's does.

**Test.** `test_a_handler_that_fails_costs_its_request_and_says_why`

**Cost.** None.
