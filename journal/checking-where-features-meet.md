# Checking the promises where features meet

## The problem

Each new feature had tests of its own, nearly all with one fault at a time and many with no load. The record of clients and partners in `tests/promises` knew nothing of timers, webhooks, secrets, calls between guests, the archive, zones, large ledgers or machine code.
The roll from the last release ran under `tercet bench`, whose clients have few habits.

## Options

| option | outcome |
| --- | --- |
| More episodes in the existing run | Not built. A destroyed site would take the last second of its eight lasting guests, so every rule on answers would need an exception. The run also takes 25 minutes already. |
| Random storms with a model in the client, as in earlier scripts | They find bugs, but keep no record to check again, and cannot show that a rule is able to fail. |
| A second scenario on the same clients and record: each of 9 commands against each of 15 failures | Chosen, as `--commerce`. 135 pairs take 14 minutes. |
| The existing guests and clients on a cluster that rolls | Chosen, as `--roll-from`. |

## What they found

- **Replicas of two releases diverged on the words of a 422**, in the roll's first run. The refusal of another caller's key had been reworded. Replicas vote on it, so each new seat diverged from the two old ones: 615 times in three minutes, with the guest paused throughout. `tercet bench` misuses a key only with another body, which has another text.
  Format 3 has its own words again, and `RepliesOfReplicas` pins all eleven such replies. A comparison of every string in `src/guest` and `src/common` found no other.
  164 of the last release's own cluster and language tests were then run with every second host on this release. No replica diverged, but for the one that a test corrupts. Two tests failed on a busy machine, with no divergence, and were not traced: 40 hoarded results where under 40 are allowed, and a Go crash that was not undone.
- **`restore --from-archive --replace` lost replies if the gateway died meanwhile**: one order in 63,397. Its client was told "paid", and the continuation booked "unknown". Only the gateway's memory held the fence, so its successor served the original until it heard from an archiver. With a slow replay, and the successor cut off from the archivers, 9 of 1,982 replies were lost.

## Rules that were wrong

- The long run had not been made since standbys became fourth seats. Its busy guest of 32 MiB gets one, so `median` and `synced-first` failed on right behaviour. They now count the seats that are left.
- `copy-has-keys` wanted the same clock reading from a copy that carried out an input which was saved but unanswered at the backup. Only that field may now differ, and only for such inputs.
- A call to a guest that is stopped ends after 2 s as "not carried out", as documented. The rule now demands that this is true, and that the callee was away.
- `two-move-the-median` dated the stall from before the two faults were injected, which took 100 ms on a busy machine.
  It also failed once at a load average of 271. Its probe's grace is 152 ms plus its rung's wait, and the delay is 200 ms, so one slip just before the fault rightly hides it. The short run now uses a probe with `--release at-once`, whose grace is fixed, and judges every request. The long run has both.
- The last reading of the markers took 16 at a time, for 90 s at most. A guest that owed 77 bits waited 512 ms for each, so the reading was cut off and `answered` blamed requests that were 0.1 s old. It now takes 128 at a time.

## The last check

[The list of promises](promises-that-0.2.0-weakened.md#the-runs-that-checked-020) has its runs. Three ran side by side, at a load average of 13 to 29 on 32 cores.

- **Floods of a starved gateway were worse than in any earlier idle run**, and the cause is not traced. In one run both floods got no 503 at all, of 8,688 and 8,576 requests, and the first took a median of 14 s. The quiet guest's answers took 0.74 s at the median, and 4 tries in 10 timed out. Four lasting guests then owed 76 to 85 bits. The other run's floods were refused, and one of the two kept its bound. Start by comparing how many busy guests shared the gateway.
- The four tries that failed `rotation-fails-nothing` all ended after 0.27 to 0.29 s on new connections, which fits their client's timeout of 0.3 s. That their guest's debt caused it is inferred.
- The 2.17 s after a frozen machine, and the dropped learner, of the runs below did not recur.
- `nothing-forgiven` took a status to be at most 1.5 s old. A leader that was paused for 0.7 s missed one report, so two were 2.0 s apart, and the debt had rightly fallen by 0.025 bits. The rule now also reads the reports' own times.
- `--commerce` first stopped at its twelfth episode. A move had restored its guest from its file into the new site, so `restore --site` rightly declined to replace it, and the harness wanted success. It accepts that one refusal, and was run again with the same seed.

## Earlier long runs

All were `--long --timed`, on 32 cores. Other work kept those busy, but in the last three. A whole run has 2.5 to 3.4 million requests and 700 to 850 faults and commands. None found an input that was lost or doubled, or a wrong reply.

| commit | seed | load average: median, highest | result |
| --- | --- | --- | --- |
| d733334 | 711644820 | 35, 54 | Failed halfway. A guest that was deployed during `tercet rebuild` took two hosts of one that was still to come back, which then stayed away. That is mended. |
| ab96ef1 | 711644820 | 67, 88 | Failed halfway. A restore that was told to wait had lost its upload, which is mended. `unshifted` broke twice, by up to 4.2 ms, at a load of over 80. No median was late, and requests that took a hop did not shift. |
| 7d949b5 | 711644820 | 52, 84 | Passed. The longest pause was 1.53 s. |
| 01cc220 | 173311504 | 29, 47 | Failed on `quiet-hardly-waits`, with 0.63 to 0.91 s. `two-move-the-median` broke too, because the rule did not allow for a guest that climbs the ladder. It does now. |
| 8e8591d | 583202631 | 38, 55 | Failed on `names-the-owner` and `no-hurried-descent`, both because of one stale status. The longest pause was 1.68 s. |
| b27af93 | 583202631 | 18, 54 | Passed, with the new episodes on a server, a quota and credentials at its end. The longest pause was 1.28 s, the largest shift 0.52 ms, and the longest p90 beside a flood 0.16 s. |
| 89797440, and later mends | 289499318 | 36 to 127 at the failures | Failed on `quiet-hardly-waits` in both floods, on `short-pause` with 2.24 s after a frozen machine, and on `release-unshifted` with 1.39 ms through a hop. It had five cores, and shared them with builds. |
| e557f2f1 | 435914266 | nearly idle | Failed on `quiet-hardly-waits` once, with 0.31 s. The longest pause was 1.86 s. |
| 1ffbece4 | 543916456 | on 16 cores, beside the next | [Failed](bugs/two-long-checks-on-an-idle-machine.md) on `stops-at-once`, three times. The longest pause was 1.63 s, and the largest shift 0.51 ms. |
| 1ffbece4 | 158608185 | on the other 16 | Failed on `quiet-hardly-waits` with 0.31 to 0.57 s, on `short-pause` with 2.17 s after a frozen machine, and once on `learner-kept`. |

These were the causes of two earlier failures, and their rules are unchanged:

- **A quiet guest beside a flood.** This is still open. A gateway with 5% of a core missed the 0.3 s in 1 episode of 12 at a load of about 25, and in 10 of 12 at about 50. The guest now slips far less, but [that was not the cause](a-gateway-that-stalls.md). [Part of the cause](bugs/quiet-guests-rested-with-a-flood.md) is mended.
- **A leader that was frozen** answered one request for the status when it woke, before it learnt that it had been replaced. That status was 3 s old. It now [waits to be confirmed](../docs/placement.md).
