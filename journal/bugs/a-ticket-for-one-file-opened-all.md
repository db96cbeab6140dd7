# A ticket for one file opened all

Found by: a model's reading of the code.

**How it showed.** The ticket of `tercet ls` could remove any file of that guest for a minute, and the history said only "files".

**Cause.** It signed only the guest and the time.

**Mend.** It signs a `FilePurpose` too, which the history shows. A request with no parameter gets 400.

**Test.** `cluster.copying_files`

**Cost.** One ticket, and one line of history, for each file. The `cp`, `ls` and `rm` of 0.2.0 are refused, and say that they need 0.3.0.
