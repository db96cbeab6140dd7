# A former host foresaw a guest's random bytes

K72

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Copies of three drained hosts' disks drew the same 16 bytes as the guest did after it had left them.

**Cause.** All bytes followed from one seed and a count.

**Mend.** An entry can carry 16 bytes of entropy from its gateway, which replicas mix in at its anchor. The first entry of an epoch does, the first after a member has left, and one each second in which there is any.

| option | outcome |
| --- | --- |
| An input beside requests | A guest with only timers would get none. Not built. |
| An input in a batch of its own | It would wake the guest at each swap, and so tell it of hosts. Not built. |
| A field of an entry | Chosen. No guest runs without entries, and none sees them. |

Tercet's keys for calls still follow from the seed, so that a timer's call which a forced recovery makes again keeps its key.

**Test.** `cluster.reseeding`

**Cost.** A byte for each entry, and 16 bytes and three hashes a second for a busy guest. It needs format 5. A generator that a program has already seeded is out of reach, as after a restore (K32).
