# A site's restore failed calls between guests

Script: `site-restore-fails-calls-between-guests`

Found by: a model's outside check of clients' records.

**How it showed.** 10 of 10 open calls failed, and clients got 404, while the callee was still to come.

**Cause.** Gateways were told that all guests were listed as soon as one was.

**Mend.** `SiteRestorer` keeps a mark in etcd until the lost site's guests are back, also if they are restored one by one.

**Test.** `test_no_guest_is_denied_until_all_are_back_whoever_leads`

**Cost.** Unknown names get 503 until then, or until ten minutes after the last restore. A restore by name asks the archivers once more.
