# A partner's 429 freed a charged key

Script: `partners-429-frees-a-charged-key`. K28.

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest charged, passed a shipper's 429 on, and charged again at the retry.

**Cause.** Common headers were read as the guest's word that nothing was done.

**Mend.** In format 5 only `Tercet-Nothing-Done: true` frees a key, and gateways take that off calls' results. It goes by the log's format, and not that of the guest's settings, so that a deployed guest whose framework adds `no-store` is safe too. A guest of format 4 gets such a result with `Cache-Control: no-cache`.

**Test.** `InFormat5OnlyTercetsOwnHeaderFreesAKey`, `AResultThatIsPassedOnFreesNoKey`

**Cost.** A guest that frees keys in the old way must add the header, or its refusals are replayed.
