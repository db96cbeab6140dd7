# An injected cut between a gateway and an archiver cut nothing

Found by: a model that tested the core on real processes.

**How it showed.** `tercet inject g1 --cut=both --peer=a1` reported success, and the two went on talking.

**Cause.** A node knows a link that it accepted by the peer's name, and one that it opened only by the address. The command can look up only the addresses of hosts, and a gateway opens all its links to archivers.

**Fix.** In part. The command refuses that pair, and names the one that works: `tercet inject a1 --peer g1`. Other links that a node has opened to a controller, a gateway or an archiver are still left alone without a word. To cut those, the status would have to give every node's address.

**Test.** `InjectedFaults` in `test_archive_quorum.py`.
