# A queue that was draining was taken for an overload

Script: `simulator-seeds`

Found by: the simulator's `passing-queue`, seed 5083

**How it showed.** One request took a second, of a guest that was seven tenths busy. Its queue shrank for 1.3 s, and then 8 requests got 503.

**The cause.** For 400 ms the requests happened to come as fast as the guest could take them. Each sample was compared only with the one before, so four in a row said that the queue stood.

**The mend.** A queue that has shrunk faster than it had to keeps the difference as credit, up to half of what the guest takes in 100 ms.

**Tests.** `sim.passing-queue-by-chance`.

**The cost.** A load that only just fills a guest, and begins while an earlier queue drains, is refused up to 0.8 s later. One of half as much again loses a single sample.
