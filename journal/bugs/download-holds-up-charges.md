# A download held up charges

Script: `download-holds-up-charges`

Found by: a model's check of the mend that caused it. No release had it.

**How it showed.** In an almost empty store of 8 MiB, a handler logged in by POST, fetched 10 MB and stored nothing. Five charges' results then waited for 10 s.

**Cause.** [The mend for fetched receipts](fetched-receipts-overrun-the-reserve.md) counted such a GET's whole result as room that a sleeping handler was owed.

**Mend.** That part is undone. A cap was rejected on paper: several smaller downloads would add up all the same.

**Test.** `LastRoom.ADownloadThatIsNeverBookedHoldsUpNoCharge`

**Cost.** A handler that sleeps after it has fetched a large receipt can still fail to book it in a nearly full store.
