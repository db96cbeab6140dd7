# A huge key hung the controller

Script: `huge-private-key-hangs-the-controller`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** Four tenants each deployed with a DSA key of 70 kB. Nobody could deploy afterwards.

**Cause.** To read such a key, OpenSSL computes its public half. The size was checked only after that.

**Fix.** A key's block is measured before OpenSSL reads it. Within that size, a secret of 2,000 bytes is still dear, and a request has room for dozens. So a key that is neither RSA nor on a curve may have a secret of only 128 bytes.

**Test.** `TlsBundle.AKeyThatIsDearToReadIsRefusedUnread`.

**Cost.** None. The command now refuses a key of far over 4,096 bits in a file of authorities too, where it used to ignore it.
