# Guests say when they are ready and have saved

**The problem.** Upgrades counted a server's polls to guess that it had finished, saved or started, with five thresholds. Nine expected failures came of that: [lost saves](bugs/a-look-cut-a-c-save-short.md), [barred upgrades](bugs/busy-workers-bar-an-upgrade.md), and a Go SDK that [dared not poll](bugs/go-sleepers-hang-the-guest.md).

**The design.** From format 4 a poll ends no step. [upgrades.md](../docs/upgrades.md#the-steps) has the rules. The counting is left only in `format3_upgrade.*`.

| question | options | chosen, and why |
| --- | --- | --- |
| What brings the word to save at a poll? | Importing `saved`, or a call | The call `ask_to_stop`. A Go program may link `OnStop` and never use it, and would then have its jobs cut short. Rust's `serve` needs the early word, and never calls `saved`. |
| What says that a start ends at `ready`? | The same | The import. A call would have to come before the runtime first blocks. |
| May a stopping program take results? | No, or yes | Yes. A worker that calls in a loop nearly always has a call open, so `OnStop` would wait until the limit. An undone upgrade delivers them again. |
| Where is input kept from a request that can be undone? | In every poll, or in what the host tells the SDK | In `check_input`. The first would delay the results of every C server that spins by 2 s. |
| For how long? | Without end, or 2 s | 2 s. A handler that waits for another request, beside busy workers, would otherwise keep that request out for ever. |
| How often does Go's watchdog wake? | Always at 100 ms, or by need | 1 ms while starved, 32 ms under traffic, 1 s when idle, since each timer of an idle guest is an entry in its log. |

The other options were reasoned about, and not built.

**Format 3 replays as it ran.** 400 random scenes of formats 2 and 3, with 1,041 upgrades, crashes, calls and restored snapshots, ended in the same state hashes on this code and on commit 377a8be6.

**Measured**, once each, with `tercet run` on a very busy machine:

| | before | after |
| --- | --- | --- |
| Requests beside two workers that never rest, at 200 mips, on `net/http`'s server | none answered | 10 ms at the median and 40 at worst, or 100 a second from 20 clients |
| Instructions for a transfer of the Go ledger, one request at a time | 261,000 | 272,600 |

That 4% was not traced. The likely cause is that Go's scheduler reads the clock whenever any timer is set.

**A wrong guess.** Two of the old expected failures seemed to need only more time. But their C server made stdin non-blocking, and so spun on `accept` for ever. They need the signals.

**Tests.** `upgrade_steps_test.cpp`, `test_go_jobs.py`, three tests of `test_servers.py` that were expected to fail, and the story `new-settings`.

## Details

How an upgrade is agreed: the controller tries the new module in a child process, and writes an order to etcd. Hosts load the module while the old program serves. Once two have it, the gateway puts the order into the guest's log, and the outcome is voted like a reply. The guest pays 7 µs of its clock for each 4 KiB of its memory, which is kept for undoing.
