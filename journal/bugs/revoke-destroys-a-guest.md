# Revoke destroys a guest

Script: `revoke-destroys-a-guest`

Found by: a model's outside check of the operator's tools, at 7e8ce1c3.

**How it showed.** Three revocations in a loop left 0 of 40 payments.

**Cause.** Only `forget` had a guard.

**Mend.** `RemovalGuard` refuses while the seats that are revoked, forgotten or not voting would be a quorum. It also counts only controllers that are up.

**Test.** `cluster.last_copies`.

**Cost.** An urgent revocation of a second seat needs `--force`.
