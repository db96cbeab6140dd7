# A Go guest's look for results got its upgrade refused

Script: `go-look-refuses-an-upgrade`

Found by: a tester. Commit 9f02c04a does not have it.

**How it showed.** An idle Go guest had one slow call open. 7 of 227 upgrades were refused with "did not finish". Nothing was lost, and a repeated upgrade succeeded.

**The cause**, by reading. With a call open, an upgrade waits for 5 s, and the guest must be at rest at that instant. Every 100 ms the SDK's look for results yielded 256 times, which is no rest.

**The mend** is [that of the results that were held back](go-look-holds-results-back.md): with `Serve`, the look no longer yields once a call has been made. The script then had none of 234 refused.

**The tests** are that mend's. None shows the refusal itself, which needs a coincidence.

**What is left.** A server on `Listen` still yields so, and by reading can still be refused. That has the same expected failure as the results that it holds back.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
