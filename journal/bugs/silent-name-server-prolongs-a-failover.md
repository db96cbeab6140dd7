# A silent name server prolonged a failover

Script: `silent-name-server-prolongs-a-failover`

Found by: a model's outside check of release 0.3.0.

**How it showed.** With the first of two name servers silent, a lost host paused its guest for 6.2 s. With both silent, the guest did not resume.

**Cause.** Every dial called `getaddrinfo`, which gives each server 5 s, and nothing remembered an answer.

**Fix.** The resolver asks the next server after 0.1 s, and gives a name's last addresses after 0.3 s. The pause is now 0.3 s. [The design](../a-silent-name-server.md) has the options.

**Test.** `ResolverTest`, `NameServers.AreAskedInTheOrderThatThisThreadHasChosen`

**Cost.** Up to 256 more sleeping threads, and more queries for names that take over 0.1 s. While name servers are slow, one dial may go to an old address.
