# A continuation halted on one bad request

Script: `continuation-halts-on-one-bad-request`

Found by: a model's outside check of the archive and restores.

**How it showed.** A serving guest came back halted if its log ended inside a request that would trap.

**Cause.** An export had no savepoint.

**Mend.** From format 5 an archiver's export holds the savepoint, its journal and its undo log. To run on until the request ends is simpler, but misses a late crash, and a call that it makes ends as unknown. Older formats do that.

**Test.** `AmidABadRequest.*`.

**Cost.** Such an export also has the undo log, and the files' free blocks.
