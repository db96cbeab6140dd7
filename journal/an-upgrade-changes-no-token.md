# An upgrade changes no token

## The problem

An upgrade could bring a new callers' token, which counted from the takeover. Only the guest's own gateway knew that moment, so it kept a second queue of requests whose token was right under only one of the two programs. Other gateways let both tokens through to it, and the controller checked afterwards whether the token had survived.

That had three known faults. Strangers who were already queued reached the new program. The token was lost if another was set meanwhile. And a new gateway gave no 202 while such an upgrade waited.

## The decision

The token is a setting of gateways, and `tercet caller-token` already changes it with no upgrade. So the command runs that first, and the queue and its exceptions are deleted. The cost is that the new token stays if the upgrade is undone, which the command says.

Removing a token goes last instead. The first plan was to run `caller-token` first in both cases, but the old program may have no other guard, and would stay open to all if the upgrade failed.

Setting the token first is not enough for a slow guest, whose replicas may hold strangers' requests from before. So the old program takes every request that was delivered before the order. Until it has, they count as open requests, and so against the upgrade's time limit: a full store can hold them, which no wait ends. A first draft gave them a limit and a refusal of their own, which was three times the code.

`--force` is for a guest that takes no request, so it cannot wait for them. To refuse them would break a 202 that was rightly given, so they go to the new program. That case is still a known issue.

A revision still has a field for the token, because its bytes are in logs of format 5. The controller keeps that field equal to the guest's.
