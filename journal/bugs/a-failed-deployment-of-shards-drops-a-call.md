# A failed deployment of shards drops a call that a shard has answered

Found by: not recorded. It was a known issue with no script, and the test now shows it on real processes.

**How it shows.** Another of the tenant's guests calls the first shard while the deployment goes on. A later shard finds no place, so the command stops the first, with what it did for the call.

**Cause.** The command keeps clients out with a token that nobody has, and calls between a tenant's guests need no token.

**Not fixed.** One way was examined, and not built: to deploy each shard as `kClosedToCallers`, and have calls to a closed shard wait. But that also marks a guest whose token is in doubt after a restore, whose siblings must still reach it. So a shard needs a setting of its own for this, which gateways of 0.3.0 would ignore.

It has [since been fixed](a-failed-deployment-dropped-a-shards-answer.md).
