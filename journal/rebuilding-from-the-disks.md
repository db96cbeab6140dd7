# Rebuilding from the disks

After [an old etcd](an-old-etcd.md) the disks held each guest's settings, seats and epoch, and it looked as if a rebuild had only to copy the newest of them back.
But a host knows only what it heard from etcd. Three seats that were replaced one by one, unheard, agree with each other on a whole, stale ledger. If the
current seats are away during the rebuild, nothing gives them away. [rebuild.md](../docs/backups.md#rebuilding-without-etcd) has the design. These options were weighed on paper, and only the last was built.

| option | verdict |
| --- | --- |
| Trust the newest replica config | Wrong as above. Also wrong after one swap that only the gateway heard of, if a staying seat is lost: the learner may have the only copy. |
| Require every host of the cluster | No disk knows them all, and a large cluster always has two down. Every guest would need force. |
| The leader records a swap only when the seats have stored the learner's name | A host that hears its gateway but not the leader would then hold up a failover. |
| Name the seats in a log entry, as Raft does | Snapshots cut the log, and a new replica starts after that entry. |
| **The gateway gives notice, and waits until it is on the disks** | Chosen. It needs only hosts that the swap needs anyway, and costs a swap one round trip and one sync. |

## Wrong guesses

The first rule was "two of the old seats". The journal says that two former seats take part in every swap, but a gateway that has the log can make good two lost disks from
the third. So the rule yields when only one seat votes, and the promise says what that costs.

The first plan gave notice as soon as a learner was named. A learner that has nothing yet deletes itself when etcd does not list it, and would have looked like one that had
been seated and then replaced. So notice waits for its admission.

The first plan also seated the three most advanced of four disks. That can put two seats on one machine. The notice names the leaver, so that only it and the learner compete.

## Smaller choices

- **Hosts still exit at an empty etcd**, unless a rebuild is under way. Had they waited, they would have counted as up, and been given guests.
- **The leader asks hosts over their links, not through etcd.** An answer is then fresh, and "I have none" differs from silence. The proof needs both.
- **Modules are written behind.** A replica does not wait for its copy, so no failover got slower. A guest that loses etcd in its first milliseconds may need its file again, and the command says so.
- **Nothing is deleted**, not even a proved former seat. A rebuild is when an operator is most likely to have said something wrong.
- **Gateways say 503 until the leader says that all guests are listed.** They used to say 404, even to the repeat of a payment that had been made. A sign that a rebuild is under way would come too late, since gateways
  start before the operator does, and hosts register even with an etcd that they then refuse. The price is that a new cluster says 503 too, until its first deployment.
- **Tokens are not on the disks.** A host that was away would bring back a revoked one.

## What the tests showed

The story passed its first 4,000 seeds, so the planted bugs were what tested it. It caught seven of eight. It missed a rebuild that takes merely the next epoch, because by the
time that etcd was lost, every epoch had reached some log. It now also loses etcd at an epoch that only a gateway has heard of.

With upgrades added, 2 of 3,000 seeds failed. In one, a single host had fetched the new module, its copy was damaged, and the guest was refused for an upgrade that had never begun. Such
an upgrade is now dropped. In the other, one witness of a swap had a rotten log, the second was lost, and both other current seats were away. The disks that answered were exactly those
of an earlier, sound cluster, so no rule can refuse them. That is two bad disks: the promise now says so, and the story keeps no hosts away when it has made two.
