# A damaged secret in etcd gave a true repeat 422

Script: `a-malformed-key-seed-gives-422`

Found by: a tester of [the mend that has gateways read that secret](an-old-restored-guest-forgot-a-shown-token.md), which brought it.

**How it showed.** A guest had been restored in format 2, and `key_seed` in its record was changed by hand to "ab". A repeat of an old request then got 422, until the record was put right.

**The cause.** The gateway took any text for the secret, and preferred it to the one that the replicas tell.

**The mend.** It takes only 64 hex digits. A wrong secret of that form still does the harm: etcd is trusted for its records' values.

**The test.** `AnOldRestoredGuest.HasADamagedSecretIgnoredByGateways`.

**The cost.** None.
