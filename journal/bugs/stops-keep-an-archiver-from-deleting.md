# Any reader kept an archiver from deleting anything

Script: `stops-keep-an-archiver-from-deleting`

Found by: a model that aged a cluster by churn.

**How it showed.** In 0.3.0, under steady stops on a slow disk, an archiver with `--keep-stopped 5s` still had all 144 stopped guests after 90 s. In 0.4.0 it had 12 to 35, since closings no longer followed each other without a break.

**Cause.** There was one pin for all files. A closing that met a replay, a verification or the upload of a module pruned nothing.

**Fix.** A reader pins the files that it reads. Every closing prunes, and puts off only the removal of those.

**Test.** `AgedArchive.AReaderKeepsOnlyItsOwnFilesFromBeingDeleted`
