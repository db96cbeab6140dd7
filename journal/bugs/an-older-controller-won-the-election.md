# An older controller won the election

Found by: a model that repeated the tests of 6b688480 on crowded cores. `RollsWithCalls.an_older_controller_never_follows_a_newer_while_another_is_up` failed 72 runs of 180, with no stall.

**How it showed.** In a roll, the leader was killed just after a controller of the new release had started, and a controller of the old release took the lead.

**Cause.** A newer controller stood 200 ms sooner than an older one, but each timed the leader's pulse from when it first saw it. One that had just started saw it up to 250 ms late, and later still if its first listing was slow.

**A wrong turn.** The test was first judged wrong and removed, and a unit test asserted that the older controller wins in this case. But the older leader's short term is the harm: [one such term charged five cards twice](spare-old-controller-charges-twice.md). The test is back, with the same steps and the same check.

**Fix.** While an older controller is registered, a newer one stands as soon as its link to the leader is closed or refused. An older controller of this release or a later one also waits 0.8 s for a newer one that is up.
A controller deposes each leader's process in this way only once, since one that leads again is alive, and it is the path that is broken. That bounds the elections that one controller's broken links can cause.

**What is left.** Release 0.3.0 waits for nobody, and stands 0.6 s after the last pulse. So it still wins if the newer controllers or etcd stall for over 0.35 s just then, and it loses the lead when they go on. A pulse that it cannot read would stop it, but for good if every newer controller died.
Against a real 0.3.0, under stalls of 20 to 300 ms, the test failed 9 runs of 20 before the fix, and 1 of 287 after it. In that one etcd was frozen for 0.54 s, so that both bids waited for it. The test therefore runs in the phase `quiet`.

**Test.** `MixedControllers.*`, and the test above.

**Cost.** While releases are mixed, a broken link to the leader may cost an election. A failover may take 0.8 s longer if a newer controller is up but cannot lead.
