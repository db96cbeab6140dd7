# A forced upgrade loses the calls of the new program's start

Script: `forced-rollback-loses-the-starts-calls`

Found by: a model's outside check of upgrades and the SDKs.

**How it showed.** After `upgrade --force` amid an overlap, a call of the start never left, and the guest hung.

**Cause.** The mend of `undone-upgrade-kills-an-old-program` ended the draining after the trial. That counted the trial's calls as the old program's.

**Mend.** The end of draining leaves that boundary alone during a trial.

**Test.** `DrainingProgram.DoesNotTakeTheCallsOfAForcedSuccessorsStartWithIt`

**Cost.** None.
