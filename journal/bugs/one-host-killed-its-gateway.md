# One host killed its gateway

Script: `one-host-kills-its-gateway`

Found by: the audit of commit 9f02c04a

**How it showed.** An intruder proposed for a later batch first, and then a later time for the earlier one. While a second seat had a hiccup, the later batch got the earlier median, and the gateway aborted on that check.

**The cause.** The gateway demanded that a seat's times never fall, but not that its batches rise.

**The mend.** Both must now hold, or the seat is convicted. Two of the three proposals for a batch are then at or after the last median, and so is the next.
Every other check in `src/protocol` and `src/gateway/core` was then followed back to what a host can say. None can be tripped by one host, but three other things could be fed without bound:

| a host could | now |
| --- | --- |
| Invent log lines and calls, whose copies waited for a second one until the gateway ran out of memory. Each also kept its whole frame alive. | A host may have 256 MiB of such copies at a gateway, in all its guests together. Beyond that, its seats with the most are marked down, and their copies dropped. A copy that still waits after a second lets go of its frame. |
| Give times and amounts of work whose sums overflow. | They are clamped as they come in. |
| Give a status with millions of epochs, all of which were searched for each entry of the log. | They must be in order, and are bisected. |

**Tests.** `OneLiar.IsConvictedOf*`, `OneLiar.CannotFillTheGatewayWithOutputsThatNobodySeconds` and `ALiarWithManyGuests.*`.

**The cost.** An addition and a subtraction for each output.
