# Waiting go transaction loses deposits

Script: `waiting-go-transaction-loses-deposits`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** Deposits of 2001 left a balance of 1001.

**Cause.** A Go transaction blocked while an upgrade overlapped, and then committed a stale balance.

**Mend.** Go's SDK marks its transactions, and the host fails one that was open at a change of turns. A Go module that does not mark them never overlaps.

**Test.** `test_a_go_transaction_that_waits_through_an_overlap_does_not_commit`

**Cost.** Up to three more host calls a transaction. An older Go module finishes before its successor starts.
