# The last gateway left calls behind

Scripts: `last-gateway-sends-calls-that-it-abandons`, `gateways-that-stop-together-drop-approvals`

Found by: a model's check of the mends.

**How it showed.** A capture that followed a slow reservation ended as unknown. So did calls that the last gateway had inherited.

**Cause.** It awaited only the calls that it had itself sent in its first 5 s.

**Mend.** It stays while any call of its guests is under way, here or at a former gateway, for 65 s at most. One that is open then is still unknown.

**Test.** `test_the_second_of_two_gateways_that_stop_stays_for_the_firsts_call`. The capture has only its script. `test_the_last_gateway_serves_while_it_stays_for_a_call` is expected to fail: a request that it took could make a call that it would have to abandon.

**Cost.** With a guest that always has a call open, the last gateway takes those 65 s to stop.
