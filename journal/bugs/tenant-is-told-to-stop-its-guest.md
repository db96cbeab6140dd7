# A tenant was told to stop its guest

Script: `tenant-is-told-to-stop-its-guest`

Found by: a model's outside check of the operator's tools.

**How it showed.** `tercet secret set` said that the name was taken, and to stop that guest.

**Cause.** Tenants got those words for every conflict.

**Mend.** Only clashes of names have them. A guest of format 3 still gets its first secret by a restore, as the refusal and the manual now say.

**Test.** `cluster.true_words.Commands`

**Cost.** None.
