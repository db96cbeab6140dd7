# A gateway refused repeats while it recovered a rebuilt guest

Script: `recovering-gateway-refuses-checked-repeats`

Found by: a tester.

**How it showed.** A guest with a callers' token was deployed on commit 9f02c04a, and took format 3. Then etcd was lost and rebuilt, or put back from an old copy. A repeat that waited in the new gateway during its recovery got 422, with the very same token. So did one that another gateway passed on just afterwards.

**The cause.** Only the guest's log still said that it had format 3. A gateway that does not know that takes the token out of a request, and does not put its hash in the key.
The guest's own gateway makes up for that, but it looked only when a request came, and it had not read the log by then. And a gateway of an older format names no token when it passes a request on. Either way the request was logged with no credentials.

**The mend.** The guest's gateway puts the hash in the keys of all that wait, as soon as it learns of the format. If it cannot tell which token a request with a key had, because none was named or that one is no longer in force, it gives 503.
A gateway that is behind no longer takes such a request on the word of one that is not, since it then lost the token's mark.

A rebuild could have given the guest format 3 at once. That would not have helped with an old copy of etcd.

**The tests.** `CheckedKeysOfARebuiltGuest.*` and `RelayTest.ButNotIfTheKeyLacksThatToken*`.

**The cost.** After such a rebuild, a request with a key that comes through another gateway gets 503 until the leader has raised its guest's format again, which it does for 40 guests a second.
