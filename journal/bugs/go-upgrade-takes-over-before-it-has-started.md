# A Go program took over before it had started

Script: `go-upgrade-takes-over-before-it-has-started`

Found by: a tester

**How it showed.** A new program began a heartbeat, migrated 300 accounts, and failed. `tercet upgrade` had reported success by then, so the old program was gone and the guest was held.

**The cause.** After the first call, each of the garbage collector's polls looks for events. 64 of them counted as waiting, as in [a save](go-upgrade-cuts-its-save-short.md).

**The mend.** From format 3, a look that does not block and asks for no request does not end the start of a program [that may have threads](a-sleeping-start-never-took-over.md). After 100,000 it does, since a program may spin for the result of a call, which cannot leave before that.

**The test.** `Listening.ALookForEventsInPassingDoesNotEndAStart`.

**The cost.** A program that spins so takes over a little later. For one that already accepts requests while it migrates, see [a later mend](a-collection-passed-for-waiting.md).
