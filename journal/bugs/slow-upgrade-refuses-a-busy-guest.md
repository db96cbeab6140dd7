# A slow upgrade gets a busy guest's requests refused

Script: `token-upgrade-refuses-what-it-held`, with `CONTROL=1 MS=2`

Found by: a model's check of the mend for callers' tokens. 7e8ce1c3 has it too.

**How it showed.** A guest ran at 60% of its speed, and a plain upgrade waited 4 s for a call. About 750 requests got 503, which breaks P55. At 30% none did.

**Cause.** Not traced. The requests that waited are then over 2 s of work, which [admission](../../docs/network.md#overload) probably takes for an overload.

**Mend.** Open, and none was tried.

**Test.** None but the script.
