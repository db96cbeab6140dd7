# A withdrawn token paid at a gateway that was cut off

Script: `withdrawn-token-pays-at-a-cut-off-gateway`

Found by: a model that tested 0.3.0 on real processes.

**How it showed.** A guest's only gateway was cut off from etcd and the controller, and served on. `tercet caller-token` said that only the new token worked. The stolen one then paid 20 times of 20.

**Cause.** The command was answered once etcd had the record. Only the guest's gateway enforces the token.

**Fix.** `TokenWaiters` holds the answer until no gateway can go by the earlier settings. After 10 s it fails, and names the gateways. That holds for `--close`, `--end-overlap` and every other change of the token. `tercet upgrade --caller-token` goes on after such a failure, since the gateway that carries out the upgrade has the token. See [the design](../who-vouches-for-etcd.md#a-withdrawal).

By reading, a tenant's token had the same gap. A former leader that was cut off from etcd and from its successor went on showing logs for a token that had been withdrawn. It now answers tenants with 503.

**Tests.** `CallersTokens` and `TenantsTokens` among the controller's unit tests.

**Cost.** One more round trip to the gateway. While a guest's only gateway is silent, the command stores the change and fails. While etcd is away and a controller's machine is silent too, only the operator can read the status.
