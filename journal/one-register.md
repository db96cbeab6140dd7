# One register

## The problem

Release 0.3.0 had five known ways to bring back a stopped guest, a used file or a withdrawn credential, and each had survived a fix. They had one cause. A guest served, and a token worked, unless some witness was up and objected.
The witnesses were a file of lineages and a file of "lasting" records on each controller, the same two on each archiver, each archiver's list of each site's guests, two kinds of marks between sites, a notice of each stop, and a note beside each backup. Each learned after the fact, none was ever asked, and two copies were ordered by the wall clock. Every fix added one.

## The design

Most of one set of archivers keep one register, and only the leader writes it. [The manual](../docs/backups.md#the-register) describes it. What it has no record of does not serve.

### etcd first, or the register first?

The first plan wrote the register before etcd: `live`, then list the guest; `ending`, seal, `ended`, then delete it. A model of that held in 357,480 states. We did not build it, for two reasons.

- All of the leader's writes go through one chain of commits. A step that waits for archivers would hold up every failover behind it, or need a second queue whose order differs from etcd's.
- A deployment that fails between the two writes leaves a `live` record with no guest, which holds its name until somebody discards it.

So each change goes to etcd first, in the transaction that causes it, and then to the archivers. Only two things wait for them: the answer to the command, and a new guest's first input, which already waited for etcd to say that the guest has started. etcd's copy is then one more acceptor in the sense of Paxos: whatever a leader with a granted term has written there may be adopted. Its mark is the term, and the revision of the key that holds the term.

### Sealing is storing

The register goes to every archiver, and not only to its keepers. An archiver that stores an ended record seals that succession. So a stop needs no message of its own, and for a guest of the keepers' set it needs no stage `ending`. That stage remains for guests of other sets.

### Options that we dropped

| option | why not |
| --- | --- |
| Suspend a guest that an old etcd lists after its stop | It needed special cases in `stop`, `recover` and `restore --replace`. To remove it from etcd, and let its hosts keep it, needs none. |
| Make `--continue` the succession's next generation | A guest can move to another name or tenant. One field in the ended record does the same. |
| Let a new etcd deploy before archivers have joined, and merge later | The namesake of a lost guest would charge cards again meanwhile. Hence `--no-archive`. |
| Have every new leader wait for the claim before it moves guests | A failover would then depend on archivers. Only a controller that has never seen a leader hold the register waits, which is the case after etcd has gone back. |
| Keep lineages in the register | A gateway already compares its log with the archive's head. |
| Send the whole register with each change | It is megabytes in a large cluster, and 200 guests start or stop each minute. The whole goes once for each term and each start of an archiver. |

### Format 5

An archiver of 0.3.0 knows no register, and must be able to read a new archiver's disk until the format rises. So while a cluster has format 5, new archivers still copy etcd's records and write them back (`Format5Witness`), and the leader still writes them (`Format5Records`). The first leader of format 6 reads them once. Both classes go with format 5.

Three narrow protections of format 5 were not kept for the time of a roll. Controllers no longer remember anything, so a cluster without archivers has no witness. A rebuild no longer asks archivers for later seats. And an archiver that is cut off from etcd no longer lists a new guest by its feed.

## The models

`tests/models/register.py` has two, and takes about a minute. Each shortcut below breaks an invariant.

| model | states | shortcuts |
| --- | --- | --- |
| `Copies`: three keepers, any old etcd, a deposed leader's late message, a wiped or replaced keeper, and `forget` | 130,122 | No claim. No promises. An answer after one keeper. Hearing one peer. Vouching after `forget`. Raising an earlier leader's mark by a write before the claim. |
| `Names`: deployments, stops, files, forks and pruning, with the guests on another set than the keepers | 147,728 | Starting before the keepers have the record. Not holding a lost guest's name. No stage `ending`. No seal at a stop, or at a restore. Trusting a file without its record. A fork that leaves the file unused. A continuation from the archive after a move. |

`forget` is the one step that can lose a confirmed change: two keepers are replaced, and the third was behind. No protocol can tell. So an archiver vouches for the register only if it kept its own copy, or heard enough peers that vouch. A leader that finds too few voids tenants' tokens.

## The simulator

The story `going-back` puts back or wipes etcd, hosts and one archiver amid stops, restores, moves, deployments and changes of tokens. With the register alone, and no gateway asking for the archive's head, 11 of 69 seeds failed, 7 of them with a lost payment. The register says which guest may serve, and not how far its log must reach.

It also found an older bug. A rebuild raised the counter of ids to that of a kept replica, and the next guest got the id after it, which a guest of the lost etcd had had too. The counter now leaps again.

With the register, the claims and the verdict together, 699 of seeds 2000 to 2699 pass. A run from seed 1 that was cut off after seed 1624 had three more failures. None of the four brought back a guest or a token: each ends with restores refused because "the cluster is being rebuilt". In seed 840, the one that we traced, the story's operator leaves a rebuild unfinished, and gives up before the ten minutes for which the leader awaits its next round. With an operator who finishes the rebuild, those four and seeds 0 to 2499 pass. The 10,000 seeds that we aim at have not been run.

## Wrong guesses

- We thought that a mark in etcd proved that archivers had once had the register. A leader can die between the two, and its successor would have voided every token at the end of a roll. The mark now says whether most keepers have confirmed it.
- `discard ID` first gave up any missing succession of that id. A succession has the id of its first guest, so discarding that guest's leftovers would have given up its living successor.
- The story first offered any earlier file to `--continue`, and expected a refusal. A record has only the last file, so an earlier one gives a reviewed fork. That is safe, and the story was wrong.
- We thought that an archiver holds a grant only until its set is claimed. The third grant comes later and stayed. Once that archiver was dead and another had restarted, each single answer looked like a split majority, and the leader asked again for ever. A stop then failed in 3 of 10 runs of one test, and in none of 16 after the fix.

## Three races that only a whole CI run showed

- **A new leader believed its own election.** A controller trusts etcd once it has seen a pulse that says "the register is claimed". But an election copied the old pulse, flag and all. If the watch brought that write before the transaction's answer, the controller took it for news, and gave a guest to a gateway with a withdrawn token. That happened in 4 runs of 24. The election now clears the flag, and 40 of 40 pass. We had first blamed the order of the gateway's news, and had made the test wait. It is as strict as before again.
- **That bug hid another.** Without it, a guest rightly waits for the keepers, but its status said only that its gateway was down. It now says what the leader waits for. `former_seats_wait_for_archivers_that_are_merely_down` failed 13 runs of 16 before, and none after.
- **A new cluster's first command could skip the register.** A cluster begins in format 5, which has none, and rises on the tick after its first host has joined. A token or a deployment in that tick was confirmed by etcd alone. A command now raises the format first, and then waits for the claim. This cause is inferred from the code: the test failed once in CI, and in none of 100 runs by hand.
