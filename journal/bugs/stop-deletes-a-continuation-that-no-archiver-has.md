# A plain stop deleted a restored guest whose hosts had the only copy

Script: `stop-deletes-a-continuation-that-no-archiver-has`

Found by: a model's outside check of restores.

**How it showed.** The only archiver was lost after a successor had been listed. `tercet stop` succeeded with no `--force`, and the ledger was gone.

**Cause.** A stop asks the archive nothing about a guest that is still starting, since that has taken no input. But a continuation holds all that its predecessor confirmed.

**Mend.** The guard refuses unless the archiver that replayed the state still answers, and has not restarted since. The restore judges its source by the same function. To wait for the archive, as other stops do, was rejected: the restore's own retry holds such a guest by the same code, and must not wait.

**Test.** `test_a_guest_that_is_being_restored_is_not_stopped_once_its_archiver_has_failed`

**Cost.** Such a stop waits for the restore's end, or needs `--force`, even if other archivers have the guest.
