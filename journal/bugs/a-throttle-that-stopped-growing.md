# A throttle stopped growing

Script: none. It was suspected from reading, and the test shows it.

Found by: the audit of commit 9f02c04a

**How it showed.** Only in that test: a quiet guest's limit stopped growing after a deep cut.

**The cause.** After a cut the admitted rate grows, and the limit is lifted once nothing has been refused for 3 s. But growth ended at 848 times the cut. The deepest cut of a quiet guest is to 1.4 requests a second, and so grew to about 1,200.
A guest that was then offered more had the rest refused for as long as that load lasted, however idle its hosts.

**The mend.** The limit grows for two more periods, by when it is beyond any load.

**The test.** `Throttle.TheDeepestCutOfAQuietGuestGrowsUntilNoLoadIsRefused`.

**The cost.** None.
