# guest-is-unarchived-while-one-archiver-is-lost

Script: `guest-is-unarchived-while-one-archiver-is-lost`

Found by: a model's outside check of the archive and restores, at 7e8ce1c3.

With two archivers of three registered, a new guest got none, with no warning. Its 20 charges went with the site.

**Cause.** Only a complete set was given out, and no set meant no archive.

**Mend.** A new guest always gets a set, and one that runs gets it once most members have registered. The status names those that have none.

**Test.** `tests/cluster/test_unknown_archivers.py`, `IncompleteSets`.

**Cost.** With one member of three, a new guest's calls wait.
