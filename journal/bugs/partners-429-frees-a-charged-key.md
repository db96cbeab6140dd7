# A partner's 429 freed a charged key

Script: `partners-429-frees-a-charged-key`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest charged, passed a shipper's 429 on, and charged again at the retry.

**Cause.** Common headers are read as the guest's word that nothing was done.

**Mend.** In part: a result that would free a key reaches the guest with `Cache-Control: no-cache`. That needs no new format, and changes no program. A framework that adds `no-store` to every reply can still free a key: that needs a header of Tercet's own.

**Test.** `AResultThatIsPassedOnFreesNoKey`

**Cost.** One header of such a result is not the partner's.
