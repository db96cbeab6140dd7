# Roll restarts the only new gateway

Script: `roll-restarts-the-only-new-gateway`

Found by: a model's outside check of the operator's tools, at 7e8ce1c3.

**How it showed.** A roll by the book charged up to 3 cards twice.

**Cause.** The new gateway was restarted first, and its guests fell back on old ones.

**Mend.** There is no such fallback, and machines with new gateways are rolled last.

**Test.** `cluster.rolls_with_calls` has the fallback. The order has no test.

**Cost.** A pause of one restart, if the only new gateway restarts.
