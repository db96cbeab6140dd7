# An undone upgrade killed an old program

Script: `undone-upgrade-kills-an-old-program`

Found by: a model's outside check of the core, at 7e8ce1c3.

**How it showed.** A forced upgrade failed and said that all was as before, but ten charged clients of a draining program got 502.

**Cause.** That program was ended before the trial.

**Mend.** It is ended only as the upgrade stands.

**Test.** `OutlivesAForcedUpgradeThatIsUndone`

**Cost.** A host holds its memory through the trial. It needs format 5.
