# Example ledger holds money for ever

Script: `example-ledger-holds-money-for-ever`. K19.

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** 500 cents stayed held with no payment to void.

**Cause.** The oldest record was dropped whatever its state.

**Mend.** A dropped authorization expires, in all five ledgers and both models.

**Test.** `DropsTheOldestPaymentAndReleasesItsMoney`

**Cost.** One more read for each authorization of a full ledger.
