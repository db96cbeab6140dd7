# A stored call's result, or a feed, turns a crash into a halt

Found by: a model that tested the clients and connectors on real processes.

**How it shows.** A request commits, waits, and crashes, with nothing sent. If an earlier request's stored call ends during the wait, or the guest has a feed, the request gets 502. Its commit stays, and the guest halts.

**Cause.** Storing a result and making a batch both call `keep_files_as_they_are`, after which the request cannot be undone. `AgendaRunner::next_step` holds them back only while the request polls.

**Not fixed.** Two ways were examined, and neither was built.

- To hold both back while any request can be undone would hang a request that waits for a stored call's result. It would also stop the feed for as long as a request stays open.
- To hold them back for 2 s would only move the bug, and would delay every such result. The time at which the request was taken would also have to join the replicated state.

A full fix would store the result again after the request has been undone.

**Tests.** `test_open_crashes.py`, which are expected to fail.
