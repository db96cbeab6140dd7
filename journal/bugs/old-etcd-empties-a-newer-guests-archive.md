# An old etcd emptied a newer guest's archive

Script: `old-etcd-empties-a-newer-guests-archive`

Found by: a model's outside check of the archive.

**How it showed.** A day after etcd was restored from an old copy, the archivers deleted a guest that nobody had stopped.

**Cause.** A guest that etcd did not list counted as stopped.

**Mend.** Its age begins only once the archiver has seen the record of its stop.

**Test.** `test_archive_retention.Stops`

**Cost.** It needs format 5. An archiver that is away for over 300 of a tenant's stops keeps the earlier ones until it runs with `--keep-stopped 0s`.
