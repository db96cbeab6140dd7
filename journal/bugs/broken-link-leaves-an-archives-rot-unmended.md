# A broken link left an archive's rot unmended

Script: `broken-link-leaves-an-archives-rot-unmended`

Found by: a model's outside check of the archive.

**How it showed.** A host restarted during the fetch. The archiver never tried again, and the restore failed.

**Cause.** A fetch that gives up returns its base, which had the wanted root.

**Mend.** After each fetch, the archiver looks whether the tree still reaches a damaged slot.

**Test.** `test_archive_rot.BrokenFetches`

**Cost.** None.
