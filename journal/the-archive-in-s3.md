# The archive in S3

## The problem

Three archivers can be lost together. Calls cannot wait for S3, so its copy is always behind, and a guest that comes back from it may lack calls.

## Choices

Unless a figure is given, the other option was only reasoned about.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| What a restore from the copy is | A fork. Each run of the log is marked when it is fetched, and vouches for nothing. | Treating the copy as an old disk. Three such would be a quorum, and their continuation would charge the last minute again. |
| Who copies | A thread that reads the catalog from the folder, as any other program could. | Pinning files from the store. An upload that took longer than a minute would then stop all deletion, and fill the disk. |
| Large files | Objects of 16 MiB. | Multipart uploads are three more requests, and leave parts behind after a crash. |
| An empty or old folder | An empty one is filled before the archiver starts, and an old one uploads nothing. | Copying whatever is there would let a wiped archiver delete the last copy. |
| libcurl | Loaded when `--s3-url` is given. | Linked in, it took `tercet --version` from 10 to 21 ms of CPU, and from 635 to 918 page faults, on a busy machine. Each deployment starts the program twice. |

`tests/s3` runs against SeaweedFS 4.18, which checks signatures. AWS itself, HTTPS, session tokens and a listing of over 1,000 objects were not tried.

## A large ledger's pages

At first only closed files were copied. A ledger's file of cold pages changes in place, so it was left out, and such a guest was lost with its site. These were weighed by reasoning, and the last was built.

| layout | why not |
| --- | --- |
| One object for each page, named by its hash | Two million requests for 8 GiB, and as many to restore it. |
| The file of slots, in pieces of 16 MiB | Freed slots are used again all over the file, so nearly every piece changes with each snapshot. |
| One object for each node of 128 pages | Under random keys, a minute at 5,000 a second touches every one of 8 GiB's 16,384. |
| One chain of changes for the whole ledger | Now and then all 64 GiB must be sent at once, and the catalog of every guest waits for that. |
| Packs, and an index of where each page lies | The index of a region is 400 KiB, and is fetched and written again for one changed page. |
| **A chain of packs for each region of 64 MiB** | Chosen. The archiver's own trees say what changed, so S3 needs no index. A region is written afresh when its chain would weigh twice its size. |

Two cases were nearly missed. A page that has rotted on the archiver would have failed every upload, and so held up all other guests for as long as it was kept. That guest now keeps its last entry of the catalog in S3.
And an archiver that had found one object missing would have deleted the rest of that ledger with its first upload, though the operator might have put the object back.

Only snapshots' pages are sent. An exported state lives for an hour, for hosts to start from, and is made again by a replay. `tests/s3/test_ledgers_in_s3.py` has the tests.
