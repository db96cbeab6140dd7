# A damaged module doomed later guests

Script: `damaged-module-dooms-later-guests`

Found by: a model's outside check of the archive.

**How it showed.** Ten payments were confirmed as archived, and could not be replayed.

**Cause.** Guests share a module's file, and the catalog was trusted.

**Mend.** Each new feed has its modules reread. A damaged one is fetched again, and the archiver confirms nothing meanwhile. It does confirm while it reads. Nothing scrubs the closed files of a guest whose feed stays open.

**Test.** `test_archive_witnesses.DamagedModules`

**Cost.** One reading of a module for each feed that opens.
