# A sibling's reads evicted clients' replies

Script: `siblings-reads-evict-clients-replies`

Found by: a model's outside check of earlier checks' leads.

**How it showed.** After 620 reads of 500 kB by another guest, a client's repeat got 410.

**Cause.** Tercet gives each call between guests a key, and all replies shared one queue.

**Mend.** In format 5, replies to a sibling's GET or HEAD with no key of its own have a second `ReplyQueue`. The oldest record of either still goes first, unless reads have over half of the bytes or of the places. To evict reads first in any case would leave them no room in a full table, and a failover needs them. Such a key is marked in place of its credentials, since a record's layout is stored data and nobody else can bring that key.

**Test.** `KeysByKind.*`, `cluster.kinds_of_keys`

**Cost.** In a full table, such a reply is kept for half as long at worst.
