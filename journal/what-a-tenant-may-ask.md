# What a tenant may ask, and what an admin port gives away

The usual job of access control is to keep one tenant from another's data. Here it has a second
job. Anything that tells a tenant about hosts is the timing channel again, with no noise.

Hiding hosts and lag from `status` was the obvious part. Going through `deploy`'s flags as an
attacker would gave three more:

- `--timing none` or `paper` are the controls of `tercet leak`. They exist because they leak. A
  `--grace` of zero, or a `--mips` that no host can keep up with, makes every proposal depend on its
  host's speed.
- `--on` lets an attacker sit beside a victim, or put one accomplice on each of two of her hosts.
- `--allow-call` lets a guest call a host's port and time the refusal. Voting does not help: the call
  leaves from the gateway, and its duration is an honest input.

So a tenant gets the default timing, may only lower limits, and may call only origins that the
operator has listed. We considered allowing any public HTTPS origin. A name can resolve to a private
address, and a failed handshake can be timed as well as a refusal, so we did not.

Guest ids count deployments, so they would tell a tenant the fleet's churn. They are left out too.
For the same reason the controller's explanation of "no room" is replaced for tenants.

## Choices

**The token is checked before the route is looked up.** A route cannot be left open by forgetting a
line, and `/health` is no exception. A probe must send the token.

**Admin ports are plain HTTP on loopback.** With TLS there, a browser warns about the live page of
every local cluster, and nobody can overhear loopback. Beyond it they use TLS or refuse to start.

**Nodes hold the operator's token, not its hash.** Controllers have to ask gateways for a guest's log.
A second secret for that would protect nothing, since a node's certificate already lets it write
anything in etcd. This is the weakest point: one broken host has the cluster. Mending it needs etcd
roles per node, and is not done.

**Tenants' tokens are random, and their hashes are in etcd.** Signed tokens need no storage, but
cannot be revoked one at a time.

None of this was chosen by measurement.
