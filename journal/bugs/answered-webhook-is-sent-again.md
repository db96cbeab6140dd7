# An answered webhook was sent again

Script: `answered-webhook-is-sent-again`

Found by: a model's outside check of cases from public bug reports.

**How it showed.** A merchant whose 200 had an unreadable body got each webhook until it was given up.

**Cause.** A failed body discarded the status.

**Mend.** Such a result still has status 0, but a header says that its head was a 2xx, and the outbox takes that. A guest has this from its first deployment or upgrade in format 5.

**Test.** `cluster.odd_partners`

**Cost.** None.
