# A recovery waited 30 s for a seat that another gateway could reach

K49, in part.

Found by: a model's reading of the gateway policy.

**How it showed.** A gateway died, one seat restarted, and another ignored the new gateway. The guest served again after 31 s.

**Cause.** `review_paths` left a guest where it was while two seats were in reach. A recovery needs the third too if one has restarted.

**Mend.** A guest that is still recovering after 3 s goes to a gateway that reaches all its seats. A host that ignores every gateway still stops it: see [why](../what-no-gateway-can-know.md).

**Test.** `test_a_guest_leaves_a_new_gateway_that_a_needed_host_ignores`. The expected failure beside it cuts the host from both gateways.

**Cost.** A recovery that is slow for another reason, beside a broken path, begins again elsewhere.
