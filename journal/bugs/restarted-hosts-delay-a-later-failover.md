# Hosts that had restarted delayed a later failover

Script: `restarted-hosts-delay-a-later-failover`

Found by: a model's outside check of the promises about time.

**How it showed.** Twenty idle hosts restarted. Fifteen seconds later the leader's machine froze, and a guest was silent for 5.4 s.

**Cause.** For a minute after twenty losses, a standby gave 5 s to any leader whose link had not closed.

**Mend.** A silent leader has that time only if the records show twenty guests that await a repair. The script gives 1.2 s, as its control does. A leader that is lost amid such a repair still has 5 s: it cannot be told from a starved one, and [elections then feed themselves](../the-queue-of-repairs.md). So has one that is heard but cut off from etcd in that minute.

**Test.** `Failover.HostsThatWereLostEarlierDoNotExcuseAFrozenLeader`, and `ALeaderWithManyHostsToReplaceKeepsItsLeadThroughAStall` for what must stay.

**Cost.** In that minute, a standby parses the guests' records once for each pulse that is overdue.
