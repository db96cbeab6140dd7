# A gateway whose path had been mended stayed empty

Script: none. The simulator's story `mended-gateway-is-filled` first showed it.

Found by: reading the code

**How it showed.** A gateway was [cut from the hosts](a-gateway-cut-from-the-hosts.md), and lost its guests. When the cut had healed, no guest was moved back until it restarted or the leader changed.
The same rule kept guests from a gateway that was their tenant's own, or that an operator had chosen for them.

**The cause.** The rebalancer marks such a gateway, and nothing took the mark away. A gateway with no guests has no links to hosts, so nothing could show that it was well.

**The mend.** After 20 s the leader asks the gateway every second to ping the hosts of the guests that it lost, and those that it missed for them, as far as they are up. When all have answered, the mark goes.
To let the mark expire would have been simpler, but each guest that was sent to a gateway which is still cut off would pause for 4 s.

**Test.** `sim.mended-gateway-is-filled`, which also demands that no guest is moved there while the cut lasts.

**The cost.** One more message in format 3, and a ping a second to each of those hosts while the cut lasts.
