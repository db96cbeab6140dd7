# The promises that 0.2.0 weakened

An outside reading of 7e8ce1c3 listed the promises that had been weakened since 377a8be6, as K106 to K122, and 24 places where two documents disagreed. A model went through them, by reading. It ran no scene for this page.

**The choice.** [guarantees.md](../docs/guarantees.md) had one word, *limits*, both for where a promise ends and for where it is broken. Deleting the broken cases would have misled a reader, and keeping them let any bug become a limit. So each promise now has its limits and, apart from them, its known issues.

## Weakened promises

| row | promise | now |
| --- | --- | --- |
| K106 | 2 s, however many guests lose a seat | A known issue (K84), and no limit |
| K107 | 2 s at a large guest's second loss | A known issue (K86), and no limit |
| K108 | Three issues that became limits | K2 is mended. K3, K4 and K81 are known issues again. |
| K109 | One host slowed by any amount, and a bound for several | Known issues (K61, K65), and no limits |
| K110 | Deploying again earns nothing | Promised again, with a known issue (K62) |
| K111 | What else the bound leaves out | A known issue, and in 0.2.0's changelog |
| K112 | A burst of 137 bits | Still 147. A known issue says that this has room for a key. The lower rate stays. |
| K113 | A rung is let go within 8 s | The 10 s of P16 are promised, with a known issue (K96). |
| K114 | A divergence is found in 10 s | A known issue (K95), and no limit |
| K115 | No restart makes a call a failure | Promised again, with a known issue (K26). A planned move and a stop keep it now. |
| K116 | A key always gets its first reply | Only a header of Tercet's own frees a key now. The needless 422 and 503 are known issues (K37, K93). |
| K117 | Unfinished work keeps its keys in a restore | True of a continuation. For a fork it is a known issue. |
| K118 | A crash costs a server only that request | A known issue (K46), and no limit |
| K119 | Overloaded hosts answer in 150 ms | Not restored: the 280 ms stand. The waits of seconds are known issues (K97). |
| K120 | A list in fixed words | [promises.md](../tests/promises/PROMISES.md) has fixed ids and words again. "Never a right answer" is B23, and "never from two" B21. Guarantee 9 again says that no stale ledger serves. |
| K121 | Four trades | Not restored. Each is by design, and in the changelog. `--overlap` is no longer on in new projects. |
| K122 | SECURITY.md | It has its figures again, and tells of K62. Archivers are still trusted, and an operator can still turn machine code on. |

## Contradictions

| row | about | settled by |
| --- | --- | --- |
| C1 | Lost data | The README counts and lists the losses. |
| C2 | Both leaders | The promise stands, P48 is *Broken*, and guarantee 5 names the case. |
| C3 | Every guest resumes | That seed is mended (K43). P52 is *Broken* by other hangs. |
| C4 | A frozen gateway's 404 | Mended (K24), so the stronger statement holds. |
| C5 | Rotation fails nothing | The promise stands, with a known issue. |
| C6 | A site's last second | The promise stands, with a known issue (K8). |
| C7 | A destroyed zone | Mended in format 5 (K15), so the stronger statement holds. |
| C8 | An upgrade is whole | The promise stands. The missing token is now a known issue. |
| C9 | Secrets in the clear | P95 is *Broken* (K77), and secrets.md says which part of a backup is encrypted. |
| C10 | A move refuses nothing | The 504 is mended (K99). A move of over 2 s is a known issue. |
| C11 | Slowed clocks | The changelog now says "for its slips". schedule.md was right. |
| C12 | The size of backups | 4 GiB. The changelog was wrong. |
| C13 | Open requests | 16,666. The changelog was wrong. |
| C14 | An older guest's certificates | Both pages say that it needs a restore, which is a known issue. |
| C15 | A large guest's fourth replica | The API's text says "where there is room". Its loss is a known issue (K88). |
| C16 | The inventory's example | It says what sharing machines costs. |
| C17 | Open calls | Both hold: one counts a guest's open calls, and one those that a gateway has under way. partners.md has both. |
| C18 | The clock in a pause | The SDKs' comments were wrong. It runs while the schedule holds a call. |
| C19 | Raising limits | A tenant may, within its quota. The API's text was wrong. |
| C20 | What a stop deletes | The API's text now tells of the archive. |
| C21 | Tercet's own statuses | The API's file lists them all. |
| C22 | Room for a lost zone | 38% is the figure for 600 hosts. The advice stays at 45%, whose source was not found. |
| C23 | A tenant's states | It also sees `quarantined`, as the code has it. |
| C24 | A backup's password | The first line, as the code has it |

## The runs that checked 0.2.0

In these four runs of 0.2.0 no input was lost or doubled, and no guest's reply was wrong, though the known issues have cases of each. Three of the runs broke other rules. Each was `tests/promises/run.py --long --timed`, and the first three ran side by side, on ten or eleven cores each. The roll had five, on a busy machine.

| run | seed | requests | longest pause | rules that failed |
| --- | --- | --- | --- | --- |
| Every kind of failure | 324892901 | 3,681,653 | 1.65 s | `quiet-hardly-waits`, `sheds`, `comes-down` and `rotation-fails-nothing`, all during or after floods of a gateway that had 5% of a core |
| The same | 679780130 | 3,520,916 | 1.89 s | `quiet-hardly-waits`. Also `nothing-forgiven`, by a mistake in that rule: corrected, it passes on this record |
| `--commerce`: each command against each failure | 594413560 | 300,207 |  | `documented-answer`: a gateway that was frozen during a restore answered 404 as it woke |
| `--roll-from` the last release | 177015292 | 208,110 | 0.87 s | None |

The first two lack the release's last two changes, which are a few lines on a held guest's clock and on stopping a stranded guest. With those, the short `--timed` run passed: 99,986 requests, and all 164 forgeries caught. The other tests below are part of `make test`, with its optional suites.

On 0.2.0, of 100,000 fresh seeds of [the simulator](../docs/architecture.md#the-simulator), from 94000000 on, 99,999 pass. The other left a guest paused, which is mended. 3,000 more pass with archivers.
With `--large`, which gives four replicas where there is room, 99,999 of 100,000 pass. Seed 96034089, with `--zones`, built one more replica than its story allows, which is mended too.
