# A lower limit on calls spoiled the archive

Script: `lower-open-calls-spoils-the-archive`

Found by: a model's outside check of the design.

**How it showed.** A guest that was stopped with 600 calls open, and a limit lowered to 256, could not be restored.

**Cause.** The import demanded what the engine enforces only for new calls.

**Mend.** It checks the highest limit that any guest can have.

**Test.** `Opening.MoreOpenCallsThanALoweredLimit`.

**Cost.** A forged file can give a small guest 64 MiB of open calls.
