# A host's hiccup refused a deployment

Script: `hosts-hiccup-refuses-a-deployment`

Found by: a model that ran the tests of 6b688480 under stalls of 0.3 to 1.5 s.

**How it showed.** One host of three had been silent for 1.5 s, and `tercet deploy` or `tercet restore` told the operator to start more hosts.

**Cause.** A deployment has 10 s to find room, but waited only for nodes that had never been heard. The same mistake was in three other commands: a move to a silent gateway, an upgrade that needs a spare host, and the revocation of one controller while the other is silent.

**Fix.** `FailureDetector::may_yet_hear` is true of a node whose link is open, until it has been silent for 2.5 s. A deployment waits for such a node, and tries to make room meanwhile. The other three answer 503, which the command repeats.
A node that has hung up is not waited for. Nor is one that beats and does not follow etcd, which would hold each refusal up for the whole 10 s.

**What is left.** If the leader itself stalls for 0.6 s and another takes over, a deployment that was already recorded ends with 504, "the leader changed meanwhile". That answer is true, and `tercet status` shows the outcome. To repeat the command safely would take an id in the request, as an upgrade has, and a controller of 0.3.0 refuses a request with an unknown member.

**Test.** `Hiccups.*`

**Cost.** A refusal for lack of room comes up to 1 s later if a host has just been lost, and up to 1.8 s later for a gateway.
