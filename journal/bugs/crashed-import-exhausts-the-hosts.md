# A crashed import exhausted the hosts' memory

Script: `crashed-import-exhausts-the-hosts`

Found by: a model's outside check of the store and large ledgers.

**How it showed.** A request wrote gigabytes of new blocks and crashed. Every host took twice that in memory.

**Cause.** Undoing read each page into a cache that it never trimmed, and kept a copy in case the replay failed.

**Mend.** Undoing trims the cache. A page that is on the disk is remembered by its slot, which a claim keeps from being reused. To count new blocks towards the 1 GiB that can be undone would have been shorter, but such a crash would then have held the guest.

**Test.** `test_undoing_an_import_takes_less_memory_than_it_wrote` and `ColdPages.RememberedPagesComeBackAfterWritesAndCollections`

**Cost.** About 50 bytes for each page while it is undone. No guest can tell, so it needs no format.
