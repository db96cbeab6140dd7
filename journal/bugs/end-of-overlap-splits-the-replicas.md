# The end of an overlap split the replicas

Script: `end-of-overlap-splits-the-replicas`

Found by: a model's outside check of the engine.

**How it showed.** Replicas diverged when an old program reached its 120 s while the new one computed.

**Cause.** That limit did not bound the run, so it fell where a host's slice ended. Also, an old program that slept too long had its halt dated by a time that no snapshot holds.

**Mend.** `Engine::next_interruption` lists all that interrupts a running guest. The engine asserts that a run which was cut by anything else is resumed first. The halt is dated at its limit.

**Test.** `EndOfOverlap.*`.

**Cost.** It needs format 5.
