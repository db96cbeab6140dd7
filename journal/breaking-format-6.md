# Trying to break format 6

A model that wrote none of the code read the changes since 0.3.0, and tried what looked weak on real processes. The builds were of the same hour as the changes, so some scenes ran before the register or rule 3 had landed.

## The method

The guest was the C template, which pays by [stored calls](../docs/partners.md#stored-calls). Its bank ignored keys and counted each card's charges. As a rule six clients paid, and repeated each order under its key until it had an answer.
After the fault, the operator did what the manual or `tercet status` said. Then every order was asked for again with no key, and was judged: no card is charged twice, no approval lacks a charge, no "not sent" has one, and no final answer has changed.

Most scenes ran once, with 60 to 260 payments, on a crowded machine. So a pass shows that a runbook works, and says little about races.

## What broke

| finding | cause | state |
| --- | --- | --- |
| The last of three archivers passed for a set of one. It had been down for 3 s when the site and its peers were lost. After the two `forget` commands that the status leads to, `restore --site` served with no warning. Of 162 cards, 81 were charged twice. | A majority was counted by the present `--set-size`, which `tercet up` had guessed from the folders, and not by the size under which the head was confirmed. | Fixed: a folder keeps its set's size. The scene now ends in a refusal. |
| In a roll from 0.3.0, the format rose while an upgraded archiver was down. The other two then waited to hear it, and every charge got 504. | A node that is down counted as knowing the format. | Fixed: the format waits until every archiver answers. The scene now serves throughout. |
| `tercet recover --force` never forked a guest that has a callers' token and whose archivers had lost it. It gave up after a minute, and the guest stayed in a hold that never ends. With no token the fork took 6 to 8 s. | By reading: a backup needs the token in the log, and a new epoch takes no input until its archivers confirm it, which in that hold they never do. | Fixed: a guest in that hold logs its token. The scene now forks in 8 s, and the fork takes only the newest token. |
| While the format waits for an archiver that is down, the status does not say so. | It names only nodes of the old release. | Fixed: the status names the archiver. |

The first two were found by reading, and the third by adding a guest's options to a scene that had passed.

## What held

| scene | outcome |
| --- | --- |
| Hosts and etcd are put back from snapshots, alone or with one or two archivers | The guest waits as `seats_behind`. `recover --force` brings it back from the archive in about 11 s. |
| The same, after a stop, a new token for a tenant, a new callers' token and an upgrade | The stopped guest gets 404, and both old tokens are refused. |
| Only the hosts are put back | The guest served on by itself in one run. In another, before forced recoveries could use the archive, it paused and served nothing stale. |
| The site and one archiver's folder are lost | `restore --site` loses nothing. |
| The site and two folders are lost, and the third had missed 2 s and a new token | The restore is refused. With `--force` it is a fork, and the old token is refused. |
| Every archiver's folder is lost, and the gateway restarts | The guest waits as `unknown_guest`. `recover --force` gives a fork. |

These ran before the register and rule 3 had landed, and nothing was wrong in them:

- Only etcd, or only the archivers, were put back. Two archivers were emptied as the gateway died, and the guest was then replaced.
- A lone archiver grew into a set under load, and was then killed.
- Two archivers were down for 12 s, and the guest was stopped by force. Its restore named its moment, and waited for a release.
- A guest was replaced three times with one archiver down.
- A guest was moved by `stop --backup` and `restore --continue`, with over a hundred stored calls waiting in its store.
- Upgrades that stand alternated with upgrades that are undone.

One cost is within the manual's words, but may surprise. `--replace` of a healthy guest books its open calls as unknown, though their gateway lives and the bank answers: 18 of 258 payments in three replacements.

## Not tried

These were read, with no finding, and not run: the store's erasing of freed pages, the accept queue, commits that wait for room, and an archive whose base is of format 4.
Large ledgers, S3, several sets of archivers, partitions, and the SDKs of Go, Rust and JavaScript were neither read nor run.
