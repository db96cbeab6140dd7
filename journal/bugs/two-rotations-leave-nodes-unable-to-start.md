# Two rotations at once left nodes unable to start

Script: `two-rotations-leave-nodes-unable-to-start`

Found by: a model's outside test of 0.3.0.

**How it showed.** Every node had a certificate that its `ca.crt` did not trust, and no repeat mended that.

**Cause.** Nothing locked the folder, so the state could name one run's authority while the key was the other's.

**Fix.** `tercet rotate` holds the lock of the credentials' folder for its whole run, and `tercet credentials` takes it as `tercet fleet` does. Each step of a local rotation also takes the lock that `tercet up` holds while it issues certificates.

**Test.** `test_commands_that_change_the_credentials_wait_for_each_other`
