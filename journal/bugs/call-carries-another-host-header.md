# A call carried another Host header

Script: `call-carries-another-host-header`

Found by: a model's outside check of cases from public bug reports.

**How it showed.** A guest signed `bank.test`, and the bank got `bank.test:80`.

**Cause.** The spelling by which connections are shared became the header.

**Mend.** The header comes from the call's own URL.

**Test.** `cluster.odd_partners`

**Cost.** None.
