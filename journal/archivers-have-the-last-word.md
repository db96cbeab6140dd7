# Archivers have the last word

## The problem

A guest served unless some witness happened to be up and objected. Hosts, controllers and archivers each remembered something, and each repair had added another witness. Nobody compared a guest's log with its archive.

A review of the design found what that allows. Put a site's disks back from snapshots, with three sound archivers and `--archive all`. The guest served with no warning, a card was charged twice, and a new order got an old order's key. The stale log then became the archive's newest. `tests/cluster/test_rollbacks.py` has that scene and two more.

An archiver could not tell that its own disk was old either. A mark in etcd showed that only while etcd was neither lost nor out of reach.

## The rules

1. A new gateway claims its epoch from most archivers, and adopts no log that ends before their head.
2. An archiver that has started counts only once it has heard all its peers.

FoundationDB locks a quorum before a new generation commits. TigerBeetle refills a lost disk before it votes, and Kafka stops counting a replica that may have lost data. A first prototype only read the head, and passed the three tests. A model showed that to be unsafe, as it did every other shortcut that was tried: [the models' page](../tests/models/README.md) lists them.

## Changing a set's members

The first model had three fixed archivers. These designs were weighed for replacements and `tercet forget`.

| option | verdict |
| --- | --- |
| Count among the archivers that the assignment names, as before | An old etcd names old members. A spare that had heard the set long ago also made a majority with one laggard, once the third was forgotten. |
| Every change of members makes all of them hear each other again | Safe and short. But starting a replacement before the dead archiver is forgotten would stop all guests, as would a new member that cannot be reached. |
| **A replacement is a member that has lost its disk** | Chosen. Members that run never stop counting. They drop a forgotten peer's start, and a newcomer must hear them after that. A fourth finds no vacancy, and waits. |

The model of that holds in 128 million states with two faults. Two details matter. An archiver that is hearing must await its peers' peers, or an empty disk beside a new etcd takes one peer for the whole set. And the size of a quorum comes from the archivers' answers, not from etcd.

The first model named the starts in every answer. The code sends them once on each link, and applies the newest to all earlier answers on that link, so a batch costs no more bytes. The second model has that form.

## What the log remembers

"If most archivers have never heard of a guest whose log says that it is archived, the guest waits" was wrong as first stated. The log said so as soon as etcd named a set, before any archiver had an entry, so a failover just then would have needed force. It also could not tell a lone archiver from three after etcd was lost. So entries now have one more stage, set once most of a full set have confirmed. That one fact decides the wait, the bound on the lag and the 202s. It also lets a lone archiver grow into three with no refused request, however long the copies take.

A promise cannot stand for "has heard of it", since the waiting gateway's own claim leaves one. Only a head does.

## A lone archiver that is silent

A cluster with one archiver must serve while that is down. At first a new gateway gave it half a second, and then went on. So a site that came back from snapshots before its archiver did answered from its old state: `LoneArchivers` in `test_archive_quorum.py` got `seq` 1 twice.

| option | verdict |
| --- | --- |
| A longer wait | Still a guess, and each failover beside a dead archiver would pay it. |
| Always wait | One dead archiver and one failover would stop the guest. |
| Trust etcd's mark of what was saved | etcd may be as old as the disks. |
| **Seats that have not restarted vouch for the log** | Chosen. A disk goes back only by a restart, and seats already say whether they have had one. If those alone meet every pair that could have saved an entry, the log is whole. |

A guest that has yet to start has no such seats, so it now waits too. The cost is that a loss of power beside a dead archiver needs that archiver started, if only on an empty folder.

That left seats which were replaced while they were cut off, and which an old etcd names again. They have not restarted, and still are old. The half second stayed for them, and a test then got a stale answer.
Every node that is up is just as it would be if etcd had only been down, so some service must go. The question was which.

| option | verdict |
| --- | --- |
| A seat vouches only if it heard a gateway in the last 10 s | Sound only if a second replacement also waits 10 s. And a host that wakes reads old frames, so it cannot date them. |
| A seat vouches only while its watch of etcd is unbroken | Hosts watch through the leader, so each change of leader would count. It also needs a new field on the wire. |
| A waiting controller inherits the leader's knowledge by the pulse | It would spare a guest whose gateway, leader and archiver die together. But it needs a chain of trust, for a shape that only tiny clusters have. |
| **The leader vouches for the seats, if its watch is unbroken since the guest last reported** | Chosen. Only a leader replaces seats, and etcd goes back only by a restart. It has no duration, and the half second is deleted. |

So a guest now waits for a dead lone archiver if its gateway is lost together with the leader, or with the leader's member of etcd.

## What stayed

- **Vouching.** "Any copy that reaches the head is whole" needs a head that is right. Two emptied archivers would take the third's head, though it may have lagged, and a restore would pass for exact where it had needed `--force`. So one bit for each guest says whether the archiver knows of such a loss. It replaced the per-guest rosters' joins and the borrowed ends.
- **The head is what an archiver could replay**, not what it has stored. Otherwise a continuation that died before its first snapshot would leave a head that no copy reaches.

## Refilling

An archiver copies any span of history that a peer has and it lacks, by index. Spans by time were the first idea, but snapshots of one entry get slightly different times on each archiver, so all three would have copied from each other. The end of a running guest's log is never copied: a copied run takes no feed, so each laggard would then have needed a new snapshot before the guest could serve.

## The lag

The first design refused requests at 2 s of lag. That would stop payments in any hiccup of two archivers, so the bound is 10 s. A new epoch takes no request until most archivers can replay its first entry, or repeated failovers could each add 10 s.

## What it costs

A reply that makes no call waits for no archiver, so it should cost nothing. One guest at 500 requests a second, on three cores of a busy machine, alternately for 8 s each:

| archivers | p50, ms | p99, ms |
| --- | --- | --- |
| 1 | 17.5, 17.7, 17.5 | 24.1, 23.6, 21.8 |
| 3 | 18.4, 17.3, 17.9 | 28.0, 22.5, 24.3 |

That is too noisy to show a difference of under 2 ms at p99, and it compares the new defaults, not the new code with the old.

A request that meets a change of gateway waits for two more round trips to the archivers and up to two of their syncs, for the epoch's first entry. The claim itself runs beside the fencing. With the gateway, the leader and one archiver lost together, the first call left after 447 to 748 ms in 60 seeds of the simulator, with a median of 658 ms. `test_gateway_faults.py` has the same scene on real processes.

The rules added about 1,300 lines to `src`, net of what they deleted. They pay only through the witnesses that the register then replaces.

## Every kind of disk, under load

Three clients charged cards at a bank that ignores keys, on a real cluster with three hosts and three archivers. Its disks were copied while it was frozen. Some 80 payments later every node was killed. Then etcd, all the hosts and one archiver were each left alone, put back or wiped, which makes 27 cases. Each ran once by default and once with `--archive all`, and was recovered by `rebuild`, `recover --force`, `restore --site` or `restore --replace --force`. Every payment was then repeated under its key.

No card was charged twice. With `--archive all` no reply changed. By default one reply changed in one case, where etcd and all hosts were wiped, and the restore had named its moment and waited.

Twelve cases showed a fault of the status. With all hosts wiped and etcd not, no node has the key of the guest's environment, and the status only said that it waited to hear from the gateway. It now names the command.

The simulator's `going-back` passed seeds 0 to 9,999.

## What went wrong

- **A late greeting.** A peer refuses a start that it has seen replaced. But the greeting of a dead process could arrive last, and then the living one was refused for ever. The models deliver each greeting at once, so only the simulator found it. A refusal now makes the greeter draw a new start.
- **A set that shrank.** The size of a quorum came from `--set-size`, so the last of three could be started as a lone archiver, and vouch alone. A second reader charged 81 cards twice that way. The folder now keeps the size.
- **An archiver that never heard of a guest** vouched for it only once the guest had stopped. If another was emptied meanwhile, the restore was a fork. It then took its peers' word within one round of refilling, which left a guest's first seconds. A site that was lost in those could restore the guest only as a fork, though all three archivers were sound. So an archiver now vouches from the guest's first claim on, even for having nothing.
- **A wrong guess.** One seed in 300 of `disks-go-back` ended in a fork, and that was blamed on the fault above. The same seeds failed after its repair. The story's operator had forced a restore while the only archiver with the whole log was cut off, so the fork was right.
