# Wrong calendars at a restart fire timers early

Found by: the author of [the three clocks](../three-clocks.md), as that design's cost. [A later audit](../the-known-bugs-of-0.3.0-today.md) showed it on real processes, in three runs of three.

**How it shows.** A guest stores a timer of an hour. Its three hosts and its gateway restart with calendars that are two days ahead, and the timer fires after a second. The guarantees say that a timer is never early, and that clocks may be stepped.

**Cause.** Once all hosts have restarted, no monotonic clock has measured the outage. So virtual time crosses it by the calendar on which most of the guest's machines agree.

**Not fixed, and no fix was built.** After a loss of power, no fix is possible inside the cluster. Calendars that are all two days ahead look exactly like an outage of two days, after which the timer must fire. Leaving the outage out [was rejected](../three-clocks.md), since a guest would then keep its holds too long.

Where only the processes restarted, as in the test, the kernel's clock has measured the outage. A host could save that clock and the boot's id beside its guests' times, and bound the outage by them. That needs a new record on disk, and a rule for hosts that disagree. For the rest, a node could wait until the kernel says that its calendar is synchronised, which would keep a site with no time server from starting.

**Test.** `test_none_fires_early_though_all_hosts_restart_with_calendars_that_are_ahead` in `tests/cluster/test_open_calendars.py`, which is expected to fail.
