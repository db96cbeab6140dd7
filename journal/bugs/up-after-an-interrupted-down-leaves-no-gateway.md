# `up` after an interrupted `down` left no gateway

Script: `up-after-an-interrupted-down-leaves-no-gateway`

Found by: a model's outside check of release 0.3.0.

**How it showed.** `tercet up` said that the cluster was up while its gateway was staying for a last call. The gateway then left.

**Cause.** `up` asked only that a process which it had not started was alive, and the admin port's `/health` did not say that the node was stopping.

**Fix.** `/health` fails with "it is stopping" from the signal on. `up` waits for such a node to end, and starts it again.

**Test.** `test_up_waits_for_a_gateway_that_stays_to_refuse_a_slow_request`

**Cost.** `up` can take as long as a gateway's stay.
