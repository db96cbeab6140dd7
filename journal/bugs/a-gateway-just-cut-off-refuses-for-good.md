# A gateway that has just been cut off refuses for good

Found by: a model that tested [the fix of final refusals](../who-vouches-for-etcd.md) on real processes. It is open.

**How it showed.** A gateway that did not own the guest was cut off, and the callers' token was replaced at once. A payment with the new token succeeded at the other gateway. Its repeat got 401 at the first, until a second after the cut, in five runs of five. By reading, a guest that is deployed in that second gets 404 likewise.

**Cause.** A gateway trusts its routes for a second after etcd's last answer, and commands wait only for the guest's own gateway.

**What a fix needs.** None was built. A change of token, a deployment and a restore could each wait until every gateway has followed it, or that second has passed.

**Test.** `FinalRefusals.OpenBugEndAsSoonAsAGatewayIsCutOff`, which is expected to fail.
