# A minute of stalls left a wait of half an hour

Found by: a model that ran `everyday` with a third of the CPU taken in stalls of 20 to 300 ms.

**How it showed.** After 60 s of stalls, all 150 guests waited 256 ms on a calm machine, the median one for 36 minutes.

**Cause.** A guest found the rung that covered the stalls only by missing the lower ones, and paid about 60 bits for that.

**Fix.** A gateway notices its own stalls, and [covers](../a-cover-for-stalls.md) each guest that has begun to pay until they have ceased.

**Test.** `StallCover*` in `unit.gateway`, and `sim.stolen-cpu`.

**Cost.** A guest that owes over 16 bits waits up to 256 ms while its gateway keeps stalling, even if its hosts do not. A gateway with requests wakes at least every 32 ms.
