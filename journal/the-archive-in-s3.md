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
