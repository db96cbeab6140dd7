# An archiver that was away kept stopped guests for ever

Script: `absent-archiver-keeps-stopped-guests-for-ever`

Found by: a model's test of an aged cluster.

**How it showed.** An archiver missed a stop and its tenant's next 300. It never deleted that guest's data.

**Cause.** An archiver learns of a stop only from its record, and that had been pruned.

**Fix.** An archiver acts on the stops in pages too. If a live record has vanished, it counts as stopped when the register has since dropped stops of that tenant that this archiver never saw. A register that may have lost changes gets a new origin, and nothing is inferred across that.

**Tests.** `AnArchiverThatWasAway.*` and `MissedStops.ARecordThatWasLostOrDamagedIsNoStop`

**Cost.** None. An archiver that was also away while the register was lost or merged still keeps such a guest.
