# The proxy was given only the first address

Script: `proxy-is-given-only-the-first-address`

Found by: a model's outside check of release 0.3.0.

**How it showed.** A merchant's name had two addresses, and the first was down. Through the operator's proxy, none of five calls arrived.

**Cause.** Only direct connections raced their addresses. A tunnel asked for the first one alone.

**Fix.** `StaggeredAttempts` decides which address is tried when, for connections and for tunnels. Nothing of the request leaves before the proxy has agreed, so that is safe for a POST.

**Test.** `ProxyTunnel`

**Cost.** If the proxy takes over 0.1 s to connect, it is asked for further tunnels that are then closed unused.
