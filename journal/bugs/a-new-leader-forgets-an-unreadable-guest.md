# A new leader forgets a guest whose record cannot be read

Script: `a-new-leader-forgets-an-unreadable-guest`

Found by: a tester. Commits 9f02c04a and 377a8be6 have it.

**How it shows.** A guest's record in etcd is damaged by hand, and then another controller is elected. The guest is gone from the status, and nothing fails it over. Putting the record right helps only at the next election.
Meanwhile `deploy` of that name succeeds and overwrites the record, so repeats run again on an empty guest. Until then the old one [goes on confirming writes](an-unreadable-record-passed-for-a-deletion.md), where at 9f02c04a it gave 404. Those are stranded too.

**The cause.** A leader reads the guests once, when it is elected, and skips what it cannot parse.

`Context::read` gave an empty optional both for "absent" and for "unreadable", in 33 places. By reading, the same cause swept the guest's module, gave its pairs of hosts away, reset a quota to the usual one, freed a held name,
forgave debts of slips, overwrote the history from entry 0, lifted suspensions, swept a host's tombstones, and set the format back to 1. A damaged pulse kept every controller from leading.

**The mend.** `read` returns a `Reading`, which has no conversion to bool, so the compiler found every caller. [operations.md](../../docs/operations.md#when-a-record-in-etcd-is-damaged) has what each does now.
A deployment also commits only if etcd lacks the guest's key. If that fails the leader is deposed, which needs no new path: its successor reads the key.

**Options for the repair**, which were reasoned and not measured:

| from | why, or why not |
| --- | --- |
| The hosts' disks, as after a lost etcd | Hosts tell only of replicas that they do not serve. So it pauses a guest that is serving, and needs all three hosts. It is the fallback. |
| The seats' replica configs in etcd (chosen) | They are sealed, and are written in the same transaction as the record. One is enough, and no host is asked. Versions rise without them, so the version leaps. The operator's choice of gateway is lost, and so is any standby. |
| The same, with no operator | It would overwrite an edit that somebody is about to put right. A leader that has the guest in memory does write it again, since its next change would anyway. |

A quarantined guest is not a `Guest` with a flag, since every policy would have had to ask. It reserves its room through `Fleet::set_reserved`.

**The tests.** `DamageInEtcd.*` damage each kind of record in turn. `cluster.destructive_commands` repairs a guest on real processes.
