# A move let two seats decide for longer

Script: `move-lets-two-seats-decide-for-longer`

Found by: a model's outside check of the core.

**How it showed.** A host froze, and the guest was moved 1.2 s later. Requests were still delivered 3.26 s after the freeze, against a bound of 2 s.

**Cause.** The new gateway presumed that the silent seat voted for 2 s from its own start.

**Mend.** The controller passes on the longest lag of the last report, in `Takeover::longest_lag`, and that counts towards the 2 s. To carry over only seats that are up to date would have let one slow host cause a pause.

**Test.** `Handovers.GiveASilentSeatOnlyWhatIsLeftOfItsBound`

**Cost.** One more field in an assignment. The time between that report and the new epoch, in which nothing is decided, is not counted.
