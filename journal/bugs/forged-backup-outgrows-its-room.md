# A forged backup took far more memory than it counted for

Script: `forged-backup-outgrows-its-room`, `forged-backup-outgrows-its-count`

Found by: the audit of commit 9f02c04a.

**How it showed.** The smallest guest counts for 74 MiB. Its backup was padded with touched pages, or with millions of empty requests, and each host then took ten times that.

**The cause.** The core of a backup was bounded only as a whole, at 96 MiB whatever the guest. Several of its lists had no bound of their own, and an item may take far more in memory than in the file.

**The mend.** The core, with 64 bytes for each waiting request and batch, may weigh a third of what the replica counts for, and always 32 MiB. That is twice the backlog at which a gateway refuses requests.
Touched pages, dropped segments, repeats, replies to overtaken requests and each list of pages or keys are held to what a true backup has.

**The tests.** `SmallBackups.*`, `Backups.CannotForgeALongListOfKeys` and `BackupsOfAServer.*`.

**The cost.** A long pause can leave a guest more than 32 MiB of inputs. If it is backed up just then, and is far smaller than the default, its restore asks for a larger `--memory-mib`.
