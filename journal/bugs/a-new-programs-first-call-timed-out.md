# A new program's first call timed out before it was sent

Script: `a-new-programs-first-call-times-out`

Found by: a tester. Commits 1ffbece4 and 40712117 have it, and 9f02c04a does not.

**How it showed.** A new C program made a call as it started, worked for 1 ms between its looks for the result, and gave up after 2 s. The partner would have answered at once. The program served without the result.

**The cause.** A call leaves only once its program has taken over. For that, this one had to sleep, make 100,000 looks, or wait for 5 s.

**The mend.** That rule is undone. A program without threads takes over after 64 looks, as at 9f02c04a.

**The test.** `Listening.ANewProgramThatWorksBetweenItsLooksForAResultTakesOverSoon`.

**The cost.** One that fails just after those looks [is not undone](a-look-cut-a-c-save-short.md). One that works for 200 ms between its looks does not make 64 in time, and is refused, as at 9f02c04a.
The undone rule's test had a program that worked for a second between its looks. The test above has taken its place, with 1 ms and a bound on the time.
