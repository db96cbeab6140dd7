# Six gaps in the first record of withdrawals

Scripts: `open-namesake-opens-a-restored-ledger`, `revoke-after-a-rebuild-revives-a-token`, `token-changed-amid-a-roll-comes-back`, `token-replaced-at-a-restore-comes-back`, `late-archivers-withdrawals-are-overwritten`, `one-guests-restore-forgets-withdrawals`

Found by: a model's outside check of that mend, which had caused the first three.

**How it showed.** A restored ledger was open to all. In the other five a replaced token worked again.

**Cause.** The record's last token was trusted, though a namesake had set it or an older leader had replaced it. A version began anew in an empty etcd. Starts and stops noted nothing, the later copy won whole, and archivers were asked only in a rebuild or for a whole site.

**Mend.** In doubt a guest is closed. A new leader notes what an older one changed. Versions count on from what is known. A start replaces what the last guest of its name had. `WithdrawnRecord` merges part by part, and every leader asks each archiver once.

**Test.** `cluster.withdrawn.Doubts`

**Cost.** One more write when a guest with credentials stops. Before format 5, a stopped guest that is restored from a file with a withdrawn token is closed.
