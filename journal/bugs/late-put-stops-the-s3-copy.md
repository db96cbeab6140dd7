# An archiver took its own copy in S3 for another's

Script: none. The mend of `old-archiver-overwrites-its-s3-copy` brought the check.

Found by: the project's `s3.ledgers_in_s3`, once.

**How it showed.** After two quick restarts, the archiver said "S3 has a later archive" for good.

**Cause.** By reading, and not reproduced: it remembered only two of its catalogs. A PUT that it had given up could take effect after the next one.

**Mend.** It remembers its last several hundred.

**Test.** `test_a_catalog_that_takes_effect_after_later_ones_is_replaced`

**Cost.** Up to 64 KiB are written with each catalog.
