# An overlap kept an old job running

Script: `overlap-keeps-an-old-job-running`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** A replaced program began 499 payouts in 65 s beside its successor. Without overlap, each upgrade took 5.6 s.

**Cause.** The mend of `upgrade-drops-a-captures-result` awaited every later call, so a job that calls on each result never ended.

**Mend.** `CallChains` gives each unmarked chain four more links, and keeps the fifth from leaving. Refusing that call was rejected: the program might book a failure, or spin. Awaiting only chains that a request began was too, since a request can begin a job.

**Test.** `EndlessJob`

**Cost.** In the script 5 payouts are repeats, against 2 at 7e8ce1c3, which dropped the chain's last result. A longer chain must be marked.
