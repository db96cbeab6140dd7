# A failed restore to an earlier time started a stopped guest

Found by: a model that read the trace of a seed of the story `rival-commands`.

**How it showed.** `tercet restore --until` had listed its fork when the only archiver with that time failed. The command reported a failure, and the guest then served at its latest state.

**Cause.** After five failures, every such order became one for a continuation if any guest was listed. That rule is for an original that has been sealed, and could otherwise never serve again. But the listed guest can be the restore's own fork. So a guest that its tenant had stopped came back and made calls. With `--force`, one that lacked replies did. The caller was also told before the continuation was sealed, while the fork could still start.

**Fix.** A failure leaves nothing serving but what served before the order. The restore's record says whether it replaced a guest that was archived to its end. Only then does it become a continuation, which is that guest with all that it had, and the caller is told once that is listed. Any other order keeps its time.

**Not chosen.** Never giving the time up would leave a sound guest paused for good, which is [the bug](lost-archiver-holds-an-original-for-ever.md) that the rule ended. Stopping the fork needs force, and would lose its replies if it had just started.

**Test.** The story `chosen-time-lost`.

**Cost.** A restore that keeps its time leaves a guest that is listed and does not serve, until the archiver is back or its tenant gives another order.
