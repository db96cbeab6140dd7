# A leader that nobody heard kept the lead

Script: `mute-leader-keeps-the-lead`

Found by: a tester.

**How it showed.** The leading controller could receive but not send. It changed every guest's gateway about once a second, and replaced no dead host, though another controller was well.

**The cause.** A gateway that hears no answer falls silent, and dials again after 2 s. Each time the leader found it up, and so never counted itself out of touch for the 3 s after which it resigns.

**The mend.** A gateway keeps the leader in touch only once it has sent more heartbeats on one link than it would send unanswered.

**The test.** `test_another_controller_takes_over_from_one_that_hears_and_is_not_heard`.

**The cost.** None. For those 3 s the guests still change gateways.
