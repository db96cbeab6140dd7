# Four holes in the refill of stopped guests

Script: `refill-overwrites-a-sound-history`, `old-archivers-disk-vouches-and-charges-twice`, `missed-stop-blocks-refills-after-a-site-restore`, `stop-by-notice-is-never-refilled`

Found by: a model that tested [the refill](../archivers-refill-each-other.md), which caused the first.

| how it showed | cause | mend |
| --- | --- | --- |
| `--until` gave 1 of 10 payments. | An archiver gave its whole run up for another's short one, and then counted as a witness of that end. | It keeps each sound run that the other's do not cover. It is no witness of where a borrowed run ends. |
| A card was charged twice. | An earlier copy of an archiver's own folder looked like a restart. | etcd has each archiver's last block. A folder that is behind that has mere copies. |
| A roll waited for ever. | An archiver that had missed a stop listed the guest for a lost site, and so never offered it. | It learns of the stop from the others. |
| A stopped guest was not refilled. | A stop's notice struck the guest off, and left no record. | The notice is recorded. |

To count after a start only once both others have answered was rejected, since two of three are promised to be enough. An old folder still passes if etcd is lost too, or if the archiver could not tell etcd of the blocks that it lacks.

**Test.** `test_archive_refills.MissedEvents`

**Cost.** Each busy archiver writes to etcd every 5 s, and at each stop.

Controllers keep the marks too, and give them back to an old or empty etcd. If they are lost with it, no node that answers may have seen the later folder.
