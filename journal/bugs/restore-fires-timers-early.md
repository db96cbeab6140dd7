# A restore fired timers early

Script: `restore-fires-timers-early`

Found by: a model's outside check of the archive and restores.

**How it showed.** Under a leader that was an hour fast, a timer fired ten minutes early.

**Cause.** `GuestSpec::born` came from the leader's calendar alone, and a restored guest takes the time until then as passed.

**Mend.** Nodes report their calendars, and `agreed_calendar` overrules the leader. Holding timers until the first vote was rejected: sleeps and uptime go by `born` too.

**Test.** `test_a_fast_leader_fires_no_timer_early`

**Cost.** Two small messages a second from each node to each controller. It needs format 5.
