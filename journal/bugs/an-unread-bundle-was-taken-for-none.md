# An archiver took a bundle that it could not read for none

Found by: a model that tested [the bundles](../an-archive-that-ages.md) on real processes, before they were released.

**How it showed.** A lone archiver started without a bundle or a part of the register, in three ways.

- An operator put a missing bundle back into S3, as the manual said. The archiver then deleted the logs of its 256 guests there.
- With a part missing, `restore --site` succeeded with no guest, and S3's catalog was replaced by one with no register.
- After one flipped bit in a new bundle, the archiver deleted 256 guests' logs. A restore by name then served an earlier guest of that name.

**Cause.** The archiver logged the file and went on, so "unknown" became "absent". It deleted the files that nothing named, and seals that it recorded meanwhile displaced the guests of a bundle that came back.

**Fix.** Those files are part of the catalog, so the archiver now refuses to start without one, before it changes anything. That removes the state of a bundle that is named but unread, and the rule that merged one later. An operator gives up a file that is lost for good by making `lost-NAME`.

**Test.** `AgedArchive.WithoutAnAnnexItRefusesToOpenAndLosesNothingWhenThatIsPutBack`

**Cost.** One bad file keeps its archiver down until an operator acts, even if its peers have all that it held.
