# A listening server lost a call's result

Script: `listening-server-loses-a-calls-result` (K13)

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** A server that collected late got 33 of 41 results, and not the charge's.

**Cause.** Its queue of events dropped the oldest.

**Mend.** Later results stay in `WaitingResults`, with their calls open.

**Test.** `AServerThatCollectsLateGetsEveryLargeResult`

**Cost.** A server that never takes results has its calls refused in the end. If those that are open then bring 16 MiB more, its requests are refused too, until it collects or is upgraded. It needs format 5.
