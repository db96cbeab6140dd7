# A stopping gateway sent a call as it left

Script: `stopping-gateway-sends-a-call-as-it-leaves`

Found by: a model's check of the mends.

**How it showed.** While the other gateway was down, one sent a capture 5.9 s after SIGTERM, and exited at 7.3 s. The bank approved, and the guest booked it as unknown.

**Cause.** A gateway that [stays for its calls](last-gateway-sends-calls-that-it-abandons.md) resumes its guests. They still ran while it lingered for its last answers.

**Mend.** It drains them again first. If a call left during that drain, it stays again, within the same 65 s.

**Test.** `test_a_gateway_that_has_stayed_for_one_call_sends_no_other_as_it_leaves`

**Cost.** Such a gateway takes up to 0.6 s longer to stop.
