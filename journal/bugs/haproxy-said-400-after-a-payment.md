# HAProxy said 400 for a payment that was made

Script `haproxy-says-400-for-a-payment-that-was-made`.

Found by: a model's tests of release 0.3.0 on real processes.

**How it showed.** A client sent a payment, closed its sending half and waited. It got HAProxy's own 400, which means that nothing was delivered, though the guest had paid.

**Cause.** With `option abortonclose`, HAProxy ends its wait for the response with that status.

**Fix.** The supplied configuration turns HAProxy's own 400 into a 504 with an `error` object, once the request has been passed on. nginx closes with no answer, which is right.

**Test.** `test_a_client_that_closes_its_sending_half_is_not_told_that_its_payment_was_refused`.

**Cost.** A body that proves malformed after its first part was passed on gets 504 too.
