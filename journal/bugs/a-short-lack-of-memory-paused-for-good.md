# A short lack of memory paused a guest for good

Script: `short-memory-pauses-for-good`

Found by: the audit of commit 9f02c04a

## How it showed

All hosts restarted, and for five seconds could not reserve a replica's address space. The guest stayed paused until they were restarted again, although every snapshot was sound.

## The cause

A host took any failed restore for a lost snapshot, and then only waited for another host's. With all three waiting, nobody had one. A disk that failed to read for a while did the same.

## The mend

The host still asks for another's snapshot, which is quickest when it alone has trouble. Meanwhile it tries its own again, after 1, 2, 4 and then every 8 s, whatever the failure was.
Unless that snapshot is known to be damaged, the host also does not delete it in order to start over from genesis.

## The tests

`ShortOfMemory` in `tests/cluster/test_disks.py`, and the simulator's `restores-fail`.

## The cost

A damaged snapshot for which no other host has a replacement is read again every 8 s.
