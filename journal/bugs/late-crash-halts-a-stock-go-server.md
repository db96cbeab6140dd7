# A late crash halts a stock Go server

Script: `late-crash-halts-a-stock-go-server`. K46.

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** One request waited 100 ms and crashed, while others were answered. It got 502, and then all got 503.

**Cause.** Another reply has left, so [the crash cannot be undone](a-bad-request-held-a-go-server.md), and by default the guest is held.

**Mend.** None: it is a known issue. [Two were weighed](../work-that-an-upgrade-cannot-see.md). The manual now shows `--restart-on-crash`.

**Test.** `test_a_request_that_crashes_after_another_was_answered_does_not_halt_a_server` is expected to fail.
