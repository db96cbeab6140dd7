# Seats that were nearly alike were blamed as stragglers

Script: none. Found by: fresh seeds of the simulator's `slow-request`, of which one in 300 failed.

**How it showed.** A guest computed for 0.7 s, on hosts of which two were a hundredth slower than the third. Both seats were replaced, and the guest was charged for a straggler.

**The cause.** A seat "trails" another in a loaded step if it is 2 ms behind, and one such step is enough for a first blame. Of 700 ms, 2 ms is no difference. The guest then slipped again as it caught up, with the quickest seat just on time.

**The mend.** A step that was late on both seats does not count between them if they were under a sixteenth apart. [The attack](../stragglers.md) needs steps that are on time on one seat, and those count as before.

**Tests.** `Stragglers.AStepThatIsLateOnAllSeats*`, and `sim.seats-nearly-alike-*`. Of 2,000 further seeds none fails.

**The cost.** A guest whose loaded steps are all late everywhere, and over 32 ms long, has no seat blamed that is under 6% slower. Each of those slips is still charged to its budget.
