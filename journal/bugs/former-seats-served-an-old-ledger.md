# Former seats served an old ledger

Found by: a tester of the operator's tools. It has no script.

**How it showed.** Two of a guest's hosts were killed and replaced, and the third was drained. etcd was then restored from a copy that was older than that, while the three new seats were switched off.
The two that had been killed had missed their tombstones. They served the guest, without a payment that had been confirmed.

**Cause.** Only hosts could show that etcd is old, and those that knew were off. The copy and the two former seats were in just the state that they were in when the copy was made.

| option | verdict |
| --- | --- |
| After a restart, wait for all three seats | No guest would outlive a loss of power that one host does not come back from. |
| The drained seat remembers what it deleted | It may be switched off too. |
| **Each controller remembers** | Chosen. No guest gets a gateway without a controller, so one is always there to be asked. |

**Mend.** A controller keeps each guest's latest lineage in a file, under its new `--data-dir`. A leader that remembers more than etcd does suspends the guest before it gives it a gateway, as it would at a host's word.
The other controllers tell it through etcd. The remedies are the same: put back the newest copy, or `tercet recover --force`.

**What no mend can reach.** If every controller that runs has lost its disk too, or has had it restored with etcd, then nothing that runs has seen anything later than the copy.

**Tests.** `AnOldCopy.*` in `unit.controller`, and `test_former_seats.py`.

**Cost.** A controller has a data folder, with about 40 bytes for each guest. It syncs that after each start of a guest and each swap of a seat, and nothing waits for the sync.
It parses each guest's record once more. An older leader ignores what the others remember.
