# Silent bystanders held every reply for 0.6 s

Found by: [the story `control-lost`](../breaking-the-release.md), in 33 seeds of 600.

**Cause.** To a gateway, bystanders that all lose power look like a stall of its own network. It waited for them for 512 ms.

**Fix.** After 64 ms of silence the gateway looks whether two seats have completed a step all the same, and lets it leave if so. It asks about the latest step that has had time, since a stall often catches only some copies of its first.

**Why the bound holds.** The moments of these looks follow from the requests and the bystanders' answers. Counts of two and three end the wait, and counts of none and one do not. The meter hears each as it does a try of a step, so a count of one is charged at its position. A guest that owes over 16 bits is not looked at, so charges still stop. Three hosts together can lengthen such a wait with no slip, but only while all bystanders are silent.

**What failed.** We wanted to look for every guest. But when a network comes back, one copy often arrives before any bystander's answer. Of 16 seeds of `noisy-machines-briefly`, six then reached 512 ms and two of those the top rung, where none had passed 256. Looking only for guests that wait 64 ms or less changed one seed of six, but could use up a guest's free debt. With the limit of 16 bits, those 16 seeds run exactly as before.

**Test.** `sim.bystanders-fall-silent`, and in `WithBystanders`: `OnesThatFallSilentAreWaitedForBrieflyAndThenNoMore`, `OnesThatFallSilentHoldUpABusyGuestAsBriefly` and `AWaitThatOneHostDecidesIsCharged`. The first replaces a test that demanded the wait of 512 ms.

**Still open.** For half a second, replies wait about 60 ms longer. And a guest that owes over 16 bits waits as before: `WithBystandersAndADeepDebt.OpenBugOnesThatFallSilentAddLittleToItsWait`.
