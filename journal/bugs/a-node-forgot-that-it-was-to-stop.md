# A node forgot that it was told to stop

Script: none.

Found by: a tester, as a lead.

**How it showed.** A gateway ignored SIGTERM, just after etcd had been put back from a copy.

**The cause.** A node that finds etcd older starts again by executing itself. It also did so while it was handing its guests over, and the new process had had no signal.

**The mend.** A node that is leaving exits instead.

**The test.** `test_a_gateway_that_was_told_to_stop_does_not_start_again`. Without the mend it fails only if the gateway notices within the 3 s that it waits, which it did in one of two runs.

**The cost.** None.
