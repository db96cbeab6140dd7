# A stop trusted an archive that had rotted

## The problem

A stop waited until most archivers said that they could replay the guest. They answered from their catalogs. Cold pages are scrubbed at a few MiB a second, and closed files never were. So with one archiver, rot in a page, a snapshot, a log or a module made `tercet stop` delete the only sound copies.
`restore --replace` fenced the original before its replay met the rot, and a fenced guest cannot supply a new snapshot. `restore --until --replace` did not even wait for the archive.

`tests/cluster/test_archive_rot.py` and the story `archive-rots-before-a-stop` show it.

## The options

| option | verdict |
| --- | --- |
| Scrub faster | It shortens the window, and never closes it. |
| Hosts keep their copies for `--keep-stopped` | A stop must erase them, and must free their room. |
| Replay the guest before each stop | It proves most, but takes up to ten minutes of the guest's CPU, and reads the page cache. |
| **Reread from the disk what a replay needs** | Chosen. Every byte has a hash or a tag. |

The verdict is kept only in memory. To mark a file as damaged in the catalog would let one failed `open` ruin the last copy of a guest whose hosts are gone.

A large ledger takes minutes to reread, so that happens before the fence, while it serves. A small guest is fenced at once, as before.
A guest whose gateway cannot recover its log used to be stopped with no question. It is now refused if an archiver finds damage and none has a sound copy.

Under load, one test then waited for ever. An archiver asked for a new snapshot only in its answer to an entry, so rot in an idle guest's pages was found but not mended. It now asks at once. The story is `idle-archive-rots`.

## What stands

Rot that comes after the stop cannot be mended, since the hosts' copies are gone. That is what three archivers, or S3, are for.

## A stranded guest

One way was left. If no gateway could recover the guest's log, a stop went ahead, on the ground that the archivers would get no more. But the hosts may be only cut off. With the archiver down for one payment, two hosts cut off and the gateway restarted, the stop succeeded and the restored guest lacked that payment, in 6 runs of 6.
Such a stop now needs `--force`. `restore --replace` still goes ahead, since it is the way to bring back a guest whose hosts are all lost.
