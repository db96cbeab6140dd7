# A storm of connections shut other clients out

K80

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** In tests of a port: one address's connections evicted another's, and its handshakes got another's turned away.

**Cause.** The idlest connection went first, and the newest handshake, whoever's they were.

**Mend.** In part: the address with fewest handshakes waiting goes first, and that with most is turned away. The idle connections of an address that has over an eighth go first. No address has a limit, so a balancer is refused nothing. A storm from many addresses, or through that balancer, is not told apart, and all share the kernel's queue.

**Test.** `AStormFromOneSourceTurnsNoOtherAway`, `AStormFromOneAddressEvictsOnlyItsOwn`

**Cost.** Under overload, a balancer's handshakes wait behind those of direct clients.
