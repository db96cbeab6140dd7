# A snapshot that was moved aside was never mended

Script: `renamed-snapshot-is-never-mended`

Found by: a tester of the disks' fixes

## How it showed

Each seat's snapshot file was deleted in turn while a hard link to it remained, or was moved aside. After a restart, 11,362 acknowledged transfers were out of reach.

## The cause

A host took its file for deleted only if that had no name at all. So it went on writing to the one that it had open, and a restart found an empty file under the right name.

## The mend

The host compares the file that it has open with the one that has the name, and copies the first to the second if they differ.

## The test

`SnapshotFileTest.ScrubbingBringsBackAFileThatWasMovedAside`.

## The cost

None.
