# Copying files into and out of a guest

**The problem.** A tenant could reach `/data` only through its own program, or a whole backup.

| question | chosen | and not |
| --- | --- | --- |
| What is a step of a copy? | A request with a flag, which the replica answers. Keys, passing on, the allowance, the vote and the schedule all apply unchanged. | A new kind of input and output, with each of those written again. |
| How do bytes avoid the leader? | It gives a ticket, and they go to a gateway's port for clients. | The gateway's admin port, which is served on the core thread, and knows no tenants. |
| What signs a ticket? | The gateways' log key. | The guest's seed. That was the first thought, but one host could then write a guest's files. |
| Where is half a file? | In a node with no name, which the process holds as it holds descriptors. A restart, an upgrade or a restore frees it with no further code. | A hidden name, which the guest could list, or the core, which each checkpoint hashes whole. |
| How is a long file read at one instant? | A checksum at one instant, then pieces, which must match it. | A copy within the guest, which needs as much quota again. The price is that a long file which is always changing cannot be copied out. |

A crash that is undone puts the files back to a savepoint. That could have taken back a copy that had been confirmed. So each order ends the suspicion of the request in hand, and the journal, as a reply does.

No story of the simulator sends orders yet.
