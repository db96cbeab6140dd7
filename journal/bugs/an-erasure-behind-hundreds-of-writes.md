# A replica that was given up kept its disk busy

Script: none. Found by: seed 272 of the simulator.

**How it showed.** A learner on a slow disk was given up, and 5 s later its snapshot was still there.

**The cause.** Each few pages of a checkpoint went to the disk as a job of their own, however many were waiting. The erasure was behind 412 of them, and so would any other job for that file have been.

**The mend.** Once 32 such writes wait, further pages gather and go as one.

**The test.** `sim.erasure-behind-writes`.

**The cost.** None that we could see. The same pages are held, and are written in fewer jobs.
