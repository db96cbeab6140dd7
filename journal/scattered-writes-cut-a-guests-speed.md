# The stronger hash slows a guest that writes to many pages

Script: `scattered-writes-cut-a-guests-speed`. Found by: a tester of the mend that made a state's hash cryptographic. **This is open, and no fix has been tried.**

**How it shows.** A guest of 56 MiB writes 8 bytes to each of 2,000 pages for every request. In 40 s it slipped 29 or 30 times and was slowed to 3% of its speed. At commit 9f02c04a it slipped 9 or 10 times, and kept 35 to 50%.
No answer was wrong or refused, and the latency was about the same. At 500 pages it keeps its speed.

**The likely cause,** from reading. The first write to a page that a checkpoint has frozen hashes that page, inside the guest's slice. That now takes 2.5 µs more, on all three seats, and counts as the guest's overrun.

**A way to mend it.** At such a write only copy the page, and hash the copy with the rest of the checkpoint.

**Test.** None yet. How far a guest is slowed depends on the processor, so a test on real processes would not fail every time.
