# A half-received snapshot stayed on the disk

Script: none. The unit test below leaves the files as a crash does.

Found by: a tester of the transfers

## How it showed

A host was killed while two suppliers raced to send it a snapshot. It started again and fetched the snapshot from one. The file `rival-GUEST`, of up to the guest's size, stayed for as long as the replica did.

## The cause

An unfinished file was removed only with its guest, or replaced by the next transfer on the same track. Most transfers use only the first track. `incoming-GUEST` stayed likewise, if no transfer followed.

## The mend

A host that starts removes both kinds. Nothing ever read them.

## The test

`Inventory.RemovesTheSnapshotsThatACrashLeftHalfReceived`

## The cost

The start waits for the removal.
