# An empty etcd must not empty the disks

A host reclaims a stopped guest by deleting whatever etcd does not list for it. That is simple, and
right after any crash. But a host pointed at the wrong etcd, or started with the wrong `--id`, sees an
empty list. If etcd itself loses its data, every host does so at once, and all three copies of every
ledger go within a second. Guest ids would also start again from 1.

No fault test found this. They all passed: they kill, pause and cut etcd, but never replace it. It
came from asking which operator's mistake is the most expensive.

| option | why not |
| --- | --- |
| A cluster id, checked when the host starts | etcd can be emptied under a running host. It also misses a wrong `--id`. |
| Delete only on a tombstone | Tombstones must be kept until every host has seen them, and a host may be away for ever. |
| Refuse a listing whose revision went back | A new etcd catches up, since the leader writes all the time. A restarted host does not know the old revision. |
| **A random number under the host's own prefix, and on its disk** | Chosen. |

The number, the *deed*, arrives in the same listing as the tenancies, so it costs no round trip and
cannot be checked too late. A host whose deed is missing from etcd, or differs, exits and says why.

A missing or damaged deed file counts as a new disk, and is written again from etcd. Otherwise one
flipped bit would keep a host out until an operator came.

What remains: etcd restored from an old backup has the right deeds, and hosts will delete the guests
that were deployed or moved since. That was [mended later](an-old-etcd.md).
