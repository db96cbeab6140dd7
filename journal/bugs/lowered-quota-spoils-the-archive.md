# A lowered quota spoiled the archive

Script: `lowered-quota-spoils-the-archive`

Found by: a model's outside check of the store and large ledgers.

**How it showed.** A guest that was 65% full under its new quota could not be restored.

**Cause.** The import counted the tables' pages against those of a dense file system.

**Mend.** Blocks and tables each have the bound that any file system of that quota keeps. An archiver reads its export back before it answers.

**Test.** `Opening.FilesThatLieFarApartUnderALoweredQuota`.

**Cost.** A replay takes one import longer.
