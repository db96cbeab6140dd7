# An old guest refused repeats once its token was checked

Script: `old-guest-refuses-repeats-once-its-token-is-on`

Found by: a tester.

**How it showed.** A guest was deployed on commit 9f02c04a, and the cluster went on to format 3. A request with a bearer token got 200. `tercet caller-token` turned the check on with that token, and the repeat got 422 until the guest was upgraded.
And what such a guest had answered under a checked token could be fetched with no token, once the check was turned off.

**The cause.** A replica hashes credentials by its log's format. A gateway said in the key that it had checked a token only if the guest's settings had format 3, and those wait for an upgrade.

**The mend.** The gateway that reads a request goes by the format of the guest's assignment. A replica that has yet to take format 3 leaves the hash out, as before.

A gateway that is cut off from etcd may not know of the new format, and then neither marks the key nor names the token. At first the guest's own gateway took such a request for checked, if it had no `Authorization`.
A tester showed that a caller with no token then got the holder's reply (`stale-gateway-gives-a-stranger-a-checked-reply`). Now such a request gets 503, if the guest has a token.

**The tests.** `CallersTokensOfOldGuests` in `test_rolling_upgrade.py`, `CheckedKeysOfAnOldGuest.*`, `RelayTest.TheOwnerOfAGuestWithATokenRefuses*` and `RelayTest.ItsWordHoldsAfterASecondHop`.

**The cost.** Old guests now pay the 33 bytes too, for each request with a key and a checked token. A request for a guest with a token may get 503 if it is passed on in the moment in which the format rises.
