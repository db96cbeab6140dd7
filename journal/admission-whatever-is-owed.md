# Admission, whatever is owed

Scripts: `overload-makes-all-wait`, `jwt-caps-go-at-sixty-a-second`, `slow-call-spoils-an-upgrade`

## The problem

Promise 4 says that the bound is never kept by refusing a guest. But [a guest in debt](one-budget-for-admission.md) had a limit that grew with a period of up to 256 s. On an idle machine:

| | outcome |
| --- | --- |
| The acquirer in Go at 300 a second, and in TypeScript at 200 | Cut at the upgrade, or before. Most payments were refused, and some waited 48 s. |
| The same as machine code, at 1,000 | The upgrade command failed too. |
| Ledgers, offered twice what their clocks allow | C kept 99 to 102%, Rust 93 to 98%, Go 68% and SQLite 1 to 25%. |

## What traces showed

All runs below had five cores of a machine with a load of 30 to 75, whose compilers strayed onto them. They are single runs.

- **A payment takes a host about 3 to 4 ms in Go, 2.3 as machine code and 6.5 in TypeScript.** The clock counts 1.2, 0.6 and 2.4. Three fifths to three quarters of that are the interpreter's, and the guests' own profiles are flat. So the hosts were nearly full, and no rule of admission reaches 1,000 a second.
- **Any spell in which such a guest runs flat out looked like an overload**: a garbage collection, or a new program's start. Its "capacity" was the ratio of the two clocks. The guest owed 40 bits within two seconds, so it kept that cut.
- **A cut guest in debt waited eight times the meter's wait**, which is 2 s at 71 bits. The generator had 4,000 connections, and repeated after 2 s. We take that for the cause of SQLite's figure. At 54 bits it kept 90%.
- By reading, a spent meter stopped all looks, so a cut was never lifted.
- The benchmark passed `--machine-code` to `tercet upgrade`, which has no such flag.
- The script's client in Node takes over a core, and against instant refusals it sent only 6,300 to 6,800 of 7,000 a second. Beside real work its requests came in clumps, 2 s apart.

## Options

`MeteredOverload` has seats whose speeds wander by 40%, and offers three times their capacity for five minutes.

| | outcome |
| --- | --- |
| Ignore the debt, and multiply the period by four at each cut that confirms the last | Each probe costs about 10 bits. All six seeds were spent. |
| When spent, cut at each late step to what was lately admitted | It served 4 to 13%, in a model with no congestion. The answer comes 2 s late, and the limit has run away by then. |
| Keep the limit flat, and ask whether two seats had a queue under a quarter of the time | All six were spent, since seats say yes at 80% load. |
| After a yes, demand 2% | 9 of 80 seeds were spent, and it served 81%. |
| After any seat's yes, demand a quarter as much, down to 0.1%. **Chosen.** | 3 of 80, a mean of 59 bits, and 79%. |
| Cap the growth at 46% a second | Too slow after the deepest cut. |
| Pulses of load, as in BBR | Dropped on paper. On a shared core each guest's pulse finds the same spare time. |

The former rules owed 41 to 56 bits there. So the promise costs bits, and now and then the whole budget. We rank a refusal as worse than a wait.

A spent guest's limit grows unasked, with a period of 8 s. Its seats are asked again only while two are over 2 s late, which the bound leaves out. With a period of 2 s it served 94 to 98%, at a p99 of 8 s.

These went: the periods in debt, the cuts after late steps, the doubling of periods, and the question before a lift.

Smaller changes, each from one trace:

- Under a steady load a queue must reach 512 ms, or stand for 2 s. An upgrade excuses one for 4 s. A cut leaves 85% of what the last seconds ran, unless the last cut has just failed.
- A lull of 0.6 s between two generators ended strictness, and cost each guest 10 to 20 bits. We made it 0.9 s, and took that back: in `one-batch-slows-a-guest-for-long`, retries a second apart then met a strict budget, and a guest that can run 2,000 a second served 460. The last row below was measured with 0.9 s.
- Each burst that a cut guest was allowed cost about 15 bits. Its length is public, so the guest waits for it.
- Only a sevenfold jump counted as a surge. After a fourfold one, SQLite paid 43 bits to climb the rungs.

## Results, on the busy machine

| | before | after |
| --- | --- | --- |
| Acquirer, Go, 200 a second | 617 of the upgrade's 1,083 refused | It passed twice. |
| Acquirer, TypeScript, 100 and 150 | | The upgrade refused none. At 150 the hosts were full, and it was cut later. |
| SQLite, Go and JavaScript, of what their clocks allow | | 57 to 72%, 58 to 70% and 64%, with full hosts |
| `overload-makes-all-wait` | The core 54% busy, p99 4.7 s | 70 to 71% and 3.7 to 5.0 s, so it still fails |
| The same with a client on raw sockets | | 90 to 95%, and 1.0 to 1.8 s |

Twice a guest was lifted at over 80 bits. Its wait was waived, and one late step of 14 bits then spent its meter.

## Two defaults that stay

- A plain `go build` [cannot be made to use the host's cryptography](json-by-the-host.md).
- `--overlap` cannot be the default. A program that guards a charge with a lock in its memory would charge twice. [Three other defaults](bugs/loose-ends-of-restores.md) were weighed.

The projects of `tercet new` have both, and each has a test that is expected to fail.

## Details

[The manual](../docs/network.md#when-the-hosts-are-overloaded) leaves out these thresholds.

- Under a steady load, a cut needs a queue that reaches 512 ms, or that lasts for 0.75 s without draining. A queue of under eight requests brings none. The results of a guest's calls count as work.
- A guest that uses an eighth of its clock gets the extra 128 ms before any cut, if it has a late step while its load grows and it owes over 16 bits.
- The gateway checks whether the limit may grow 2 s after a cut, and then less often, but at least every 16 s.
- When a cut is lifted, the meter's own wait is dropped until its next charge, unless the guest owes over 90 bits.
