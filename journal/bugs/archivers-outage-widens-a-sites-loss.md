# An outage of archivers widens the loss of a site

Script: `archivers-outage-widens-a-sites-loss` (K8). It is still open.

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** With the only archiver down, 37 more payments were confirmed. The site was then lost with them.

**Cause.** Two promises exclude each other. A guest with the default `--archive` serves while most archivers are down, and a lost site loses only its last second. What is confirmed in such an outage has nowhere outside the site to go.

**Mend.** None keeps both. To refuse after a second of lag would make every outage of archivers one of all guests, and `--archive all` already gives that to tenants who want it.

**Test.** `test_open_archive.Outages`
