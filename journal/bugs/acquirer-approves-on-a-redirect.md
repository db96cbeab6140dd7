# Acquirer approves on a redirect

Script: `acquirer-approves-on-a-redirect`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Both acquirers approved a payment that nobody had charged.

**Cause.** They followed a 302 to a page that said 200.

**Mend.** No example follows a redirect, or takes 408, 409, 425 or 429 for a decline.

**Test.** `test_a_call_that_is_open_at_a_move_gets_its_true_409_and_is_sent_once` for the decline, and `test_a_redirect_to_a_notice_is_no_approval` for the redirect.

**Cost.** None.
