# A rotation shut out every client

Script: `rotation-shuts-out-every-client`

Found by: a model's outside check of the operator's tools.

**How it showed.** From step 2 on, every client that trusted `ca.crt` failed.

**Cause.** Gateways showed a certificate of the new authority alone. Neither the command nor the manual said that clients need the new file.

**Fix.** Both say so, after step 1. That was the whole fix at first, for fear that clients would go on trusting the old authority, and so a revoked gateway. But a client that is shut out trusts that gateway just as much, and no honest one. So now the old authority certifies the new one, and gateways show that certificate behind their own. Nodes and etcd trust only the new authority after step 3, as before.

**What failed.** An authority that 0.3.0 made has `pathlen:0`, so no chain through a second authority is valid for its clients. Giving the new authority the old one's name would satisfy OpenSSL, but rotations tell which authorities etcd trusts by their names. New authorities have `pathlen:1`. Only gateways show the chain. Tenants and Prometheus have their files from the operator, and still need new ones.

**Test.** `test_one_that_trusts_the_default_certificate_outlasts_a_new_authority`. The open case is in `test_open_upkeep.py`.

**Cost.** One more certificate in each handshake of a gateway, after a rotation. Nothing forces clients to drop the old authority until the next one.
