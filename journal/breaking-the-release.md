# Trying to break the release of 0.4.0

A model that wrote none of the code read the last changes to 0.4.0, ran fresh seeds of the simulator, and repeated the attacks. The machine had a load of 150 to 400 throughout.

## What broke

| finding | cause | state |
| --- | --- | --- |
| The story `control-lost` fails in 33 of 600 seeds: a reply takes over 100 ms while the controllers are away. The ten such seeds that CI runs pass by luck. | If all bystanders fall silent at once, replies wait for them for 0.6 s. 0.3.0 had no such wait. | Open. `sim.open-bug.bystanders-fall-silent` shows it in 60 seeds of 60. |
| By reading, a Go job's call could still be held as its program stopped, which undoes the upgrade. | The SDK allocated between reading the word to save and acting on it, so a collection could run the job. | Fixed |
| The manual had lost two facts since 0.3.0. The copy in S3 has not been tried against AWS, and an upgrade that waits for a call gets a busy guest's requests refused. | | Both are back. |

A gateway cannot tell silent bystanders from a stall of its own network. The guest's replicas could tell it, by answering. But then the host whose copy came last would choose between two release times, in every stall and with no meter. So the wait stays. A shorter one would turn longer stalls back into slips.

## Fresh seeds

Of the 100,000 seeds from 911000000 on, **99,974 pass and 26 fail**. They ran on the code of 77292d70, before this release's last three changes to the product. All 26 are of the story `control-lost`, with the same message. We traced the first, 911005693, to the wait for silent bystanders. With that one wait allowed for, 1,500 seeds of the story passed. No seed lost data or gave a wrong answer.

## The attacks

Each ran on the seeds 931001 to 931020, half of which have bystanders. No attack that is inside the bound got more than it was charged.

| story | result |
| --- | --- |
| `key-by-the-prices` | 96 to 109 bits in an hour |
| `key-on-any-rung` | 65 to 99 |
| `key-in-silent-steps` | 48 to 62 |
| `key-by-a-crash` | A key in 129 to 153 s in the ten seeds with no spare host, and 9 bits in an hour in the others |
| `key-by-a-pause` | A key in 153 to 178 s, and 0 bits with a spare host |
| `key-by-starts` | A key in 960 to 970 s, in every seed |
| `key-in-a-rush` | A key in 65 to 88 s in 16 seeds. The other four got 90 to 124 bits in five minutes, which the story reports as too weak an attack. |
| `key-in-a-rush-of-three` | A key in 57 to 60 s |

The slower stories of the manual's table were not repeated, for lack of CPU.

### Through a shared gateway

One run of `tercet leak --senders same-gateway-requests` had given 1.58 bit/s, where 0.3.0 gave 0.63. We ran each release three times, alternately, for 200 s on six cores. The figures are for the guest's channels together, with their 95% upper bounds.

| bit/s | first | second | third |
| --- | --- | --- | --- |
| 0.3.0 | 0.08 (0.20) | 1.64 (2.25) | 0.09 (0.19) |
| 0.4.0 | 0.50 (0.80) | 0.02 (0.10) | 0.35 (0.61) |

One release differs from itself by twenty times, so the machine's other load decides. These runs neither show a regression nor rule one out, and no control was run.

## What held

Before the limit on synced files below, three archivers took batches of up to 200 KB, and were killed or frozen eight times in turn. Then every node was killed under load, and the hosts' disks and etcd were deleted. In four runs, one of them with `--archive all`, each of 300 sampled payments that the archive owed gave its first reply again.

These were read, and nothing was found:

- **The archiver that writes once:** a crash at each step of a closing, a batch that is hurried while its file is being synced, and the files that a restart keeps.
- **The lone archiver:** an old etcd can hold an assignment that says that its seats are current. But a gateway that has seen a later revision restarts, and so gets a new epoch.
- **The deadline of 76 ms in deep debt:** it follows from the guest's charges and inputs alone.
- **The sweep of keys to disk:** its lists come in an order that is no part of the state, but the merge sorts them fully.
- **The fix of a fork's review:** every entry moves a guest's horizon a whole tick on, so a quiet fork can always be released. One that has nonstop traffic and a distant second seat may be refused until a lull.
- **The limit of two synced files at a time:** a queued sync of a file that has been closed meanwhile returns at once. Its test fails without the limit, and the simulator still reaches that path, in 2 of 12 seeds of `site-lost`.
- The last changes to admission, a host's short turns, and the reading of JSON.
