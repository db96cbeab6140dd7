# A gateway that alone cannot reach the archivers keeps its guests

Found by: a model that tested the core on real processes.

**How it shows.** One gateway is cut off from most archivers. After 10 s its guests' requests get 503, though another gateway could serve them. `tercet move` ends that at once. A leader that was cut off in the same way was once seen to keep leading.

**Cause.** `review_gateway` and `review_paths` count only paths to hosts.

**Not fixed.** One way was examined, and not built: to hand a guest over when it reports a lag, while the leader hears most of its archivers. The report is the same if the archivers are full or slow. A new gateway serves only once most archivers have granted its epoch, so a move could then make the outage longer. The report must first say which archivers the gateway has no link to.

**Test.** `BrokenPaths` in `test_open_archives.py`, which is expected to fail.
