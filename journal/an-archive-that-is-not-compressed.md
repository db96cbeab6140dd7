# An archive that is not compressed

## The leak

A gateway packed each run of a guest's entries with Zstandard, [to spare the archivers](a-cheaper-archive.md). A run holds the requests of many clients, and TLS does not hide a frame's length.
So a client could send a guess at another client's card number, token or order, and whoever saw the link to an archiver could tell by the length whether it matched. That is CRIME's attack, on a link that usually leaves the site.
In the test of this, two requests of 20,000 random bytes packed to half the length when they were the same.

## Options

| option | why not |
| --- | --- |
| Compress, and pad the frame to its plain length | The files' lengths still tell, in S3 and on the link by which archivers refill each other. So does the gateway's time. |
| Compress each request alone | A request of 500 bytes gains little, and its token still shares a window with its body. |
| Compress on the archiver | Three times the work, and the files' lengths tell. |
| **No compression** | Chosen. The archive takes a little over twice the room. |

Old runs still unpack, and an archiver of 0.3.0 takes the new ones, since small runs were never compressed.
[A fixed code](a-code-with-no-memory.md) later won a third of the length back.

## Paying for it

Three guests at 4,000 requests a second each, with bodies of 500 bytes, on four cores of a busy machine and a real disk. One run each, of 21 s, so these only steer.

| µs a reply | one archiver | the gateway | a host, for scale | one archiver's bytes over the clients' |
| --- | --- | --- | --- | --- |
| Compressed | 2.4 | 30.8 | 10.8 | 1.2 |
| Not compressed | 5.4 | 29.9 | 10.9 | 2.6 |
| That, with AES-GCM and a block's buffer used again | 3.1 | 27.7 | 10.3 | 2.6 |

XChaCha20 was 45% of an archiver that got plain entries. An earlier trial of AES-GCM had shown nothing, with one archiver and under half the bytes. What is left is half the kernel and a quarter copies.
The catalog and modules keep the old cipher, which a folder of format 5 needs anyway.

## An archiver still writes twice

The aim was 1.5 times the clients' bytes. An entry goes to the shared journal, so that one sync confirms all guests, and later to its guest's own file. We found no way to write a quiet guest's entries once.

| way | what stops it |
| --- | --- |
| Keep the journal's segments as the archive | A stopped guest is kept for a day, and with 200 stops a minute every segment has one. So its entries must be copied out, which is today's second write. One tenant's retention would also hold another's bytes. |
| Sync each guest's own file | 2,000 guests would need 8,000 syncs a second, and calls would wait behind them. |
| Close the journal so late that most entries are dead | A quiet guest's entries die only after ten minutes. They wait in memory until then, and S3 would be as far behind. |
| Send only busy guests' entries straight to their files | This would work, and is not built. By the profile it saves 1 µs a reply on each archiver. It would bring a load of busy guests to about 1.3 times, and `everyday` to about 1.9. |
