# A webhook let an upgrade empty a ledger

Script: `webhook-lets-an-upgrade-empty-a-ledger`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** A ledger in memory that had sent webhooks lost 10 of 10 payments to an upgrade.

**Cause.** The outbox makes the store's file, which passed for the word that memory may go.

**Mend.** Only a key of the program's own counts.

**Test.** `LedgerInMemory`

**Cost.** None. A program that keeps one key in the store and its ledger in memory is still replaced.
