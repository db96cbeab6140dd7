# A gateway that was lost on a high rung cost that rung too

Script: `gateway-lost-on-a-rung`

Found by: the audit of commit 9f02c04a

**How it showed.** Two hosts had stalled a few times, and left the guest on a rung that adds 1.8 s. Its gateway then froze, and no reply came for 2.5 s.

**The cause.** The new gateway took the hold over from the log. Clients lose their connections with a gateway, so every reply is to a new input, and waited out the whole rung after the outage. So did each of its calls.

**The mend.** After an [excused](gateway-failures-suspended-a-guest.md) change of gateway, a guest that is within its burst starts on rung 0. Taking only the outage off the wait would not have done: the top rung alone is over 2 s.
The bound counts slips and not holds, so it is the same. A guest that is beyond its budget keeps its rung, since that is what keeps it from being suspended.

That left 2.0 to 2.2 s, for a second reason. A gateway that had passed a request on to the frozen one waited 2 s for its answer, although the guest had long had a new owner.
It now gives such a request its 504 once the old owner has been silent for 0.75 s.

**Tests.** `GatewayFailures.DoNotCostAHighRungAgain` and `RelayTest.ASilentOwnerIsGivenUpSoonerOnceItsGuestHasAnother`.

**The cost.** If the hosts are still late under the new gateway, that is one more slip.
