# Pinning what old releases did

**The problem.** Format 6 changes the engine, and the code of formats 3 and 4 goes. Yet seats of 0.3.0 and of this release vote together during a roll, and all stored data must open. Only the unit tests said what format 5 does, and whoever changes the engine changes those too. CI also built three old releases to get their data.

## Logs

| option | result |
| --- | --- |
| Write scenes by hand, one for each feature | Not tried. It pins only what its author thinks of. |
| Store the logs of the random test of mixed features | It has one guest program, and no listening server or full store. 24 of its logs are among those stored. |
| Record what every replica is given in all of 0.3.0's unit tests | Chosen. A patch of about 100 lines writes down each call of `Replica`. The unpatched release then plays each log and adds its hashes. |

The tests ran with settings of formats 3, 4 and 5, and left 1.5 GB. The longest small logs of each test make 1,793 logs, of 1.2 MB compressed. Playing each twice takes 90 s of one core.
A log with older settings runs its first third in that format, takes format 5 as in a roll, and is stored from that snapshot on. So the branches on a guest's settings are pinned without the old engine.

The first set had 1,119 logs, and a count by test showed that it had almost none of a full store, the brake on requests or a ledger on disk. Those tests fix their settings at format 4, and their snapshots were too large. Each such log is now stored with settings of format 5 too, and from a snapshot before its first instruction.

Logs that take over a second or over 10 KB are left out, such as those of an outbox with no room. So are guests in Go and JavaScript, whose modules are megabytes.

**A wrong guess.** Five logs gave other hashes after a restore, which looked like a divergence in 0.3.0. The player was at fault: it exported a backup from the live replica, and an export releases a server's withheld replies. Hosts export from a copy, and now the player does too.

## Clusters

Each is a killed cluster of seven hosts. The example ledger fills a mebibyte with random bytes, which would be stored five times, so they run a ledger of 50 lines. Formats 2 and 3 take 34 and 47 KB. Formats 4 and 5 take 650 KB each, since their snapshots are encrypted.
Ports and certificates are left out, and `tercet up` makes new ones, so the files neither collide nor expire.

**A mistake.** The first cluster of format 5 came from a build that already knew format 6. A test that waited for format 5 showed it. The script now checks the format before it packs.

**What they found.** A guest that was restored in format 2 has the secret of its old keys only in etcd. After a rebuild, a repeat under a new callers' token gets 422 where it should get the first reply. 0.3.0 has the same limit, and the manual gives the step that avoids it.

## The frozen program

An archive is replayed bit for bit, so a history that starts before format 5 needs the engine that is gone. The replay already ran in a child process that takes bytes and gives bytes, so that child is now `tercet-0.3.0` for such a history. It is 24 MB.

No one program can replay from a snapshot of format 4 through entries of format 6. An archiver takes a new snapshot only every ten minutes, so a quick migration could leave such a history.

| option | why not |
| --- | --- |
| Let 0.3.0 replay the first part | It gives an export, from which no log goes on bit for bit. |
| Hold the format until archivers have new snapshots | The catalog does not have a snapshot's format, and its core is at the end of an encrypted stream. |
| Tell operators to wait ten minutes | It is not safe by default. |
| Chosen: an archiver that starts fetches a new snapshot of each guest whose settings are older than format 5 | It costs one fetch for each such guest at each start. |

A gap remains. If the last node to be upgraded is an archiver, the format can rise before that fetch has ended. Until then, that one archiver's copy cannot be replayed past the rise, though it confirms the entries.
