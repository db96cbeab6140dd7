# A guest was said to be gone, and came back

Script: `stopped-guest-is-gone-and-comes-back`

Found by: a tester.

**How it showed.** etcd failed in the middle of a stop. The status no longer listed the guest, and a second stop said that there was none. Under the next leader it took payments.

**The cause.** The leader answered from its memory, which was ahead of etcd.

**The mend.** While etcd confirms nothing, a stop says so, whatever the name. The first stop says that the status may lack the guest, and to repeat the stop.

**The test.** `test_a_stop_denies_no_guest_while_etcd_may_still_list_it`.

**The cost.** None.
