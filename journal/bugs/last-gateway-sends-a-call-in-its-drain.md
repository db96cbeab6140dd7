# The last gateway abandoned a call that left during its drain

Script: `last-gateway-sends-a-call-in-its-drain`

Found by: a model's check of the mends.

**How it showed.** The only gateway got SIGTERM. An open order called the bank 5.3 s later, during the drain of 0.5 s. The gateway left at 7.6 s, the bank approved at 8.3 s, and the guest booked status 0.

**Cause.** The last gateway waited for calls before its drain, and did not look again after it.

**Mend.** It looks again, and stays as a gateway does whose guests nobody takes. That alone still lost 4 calls of 4 that were made in the drain's last moments, and left up to 50 ms after it. So it looks once more after its last answers. The limit is still 65 s from the signal.

**Test.** `test_the_last_gateway_stays_for_a_call_that_leaves_during_its_drain`

**Cost.** Such a stop lasts as long as the call.
