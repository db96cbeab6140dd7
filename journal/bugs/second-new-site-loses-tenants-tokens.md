# A site's restore went wrong after several sites

Scripts: `second-new-site-loses-tenants-tokens`, `site-restore-revives-a-discarded-guest`, `other-sets-archiver-revives-a-stopped-guest`

Found by: a model that followed the operator's runbooks.

**How it showed.** Tenants' tokens were missing after a cluster had been given up unused. A guest of an earlier site came back, and charged again, though it had been stopped or another had taken its name.

**Cause.** Tokens came from the newest site with any record, and a fix had given every new site some. Only a restore marked a lost guest as taken over, and nothing marked one that had lost its name.

**Mend.** Records come from each site back to the newest that had a guest or a token. Archivers write both marks, whichever command listed the guest. A guest that lost its name is named, and restored only with `--force`. A `discard` alone strikes nothing: it is also the step before a restore.

**Test.** `cluster.former_sites`

**Cost.** A key in etcd for each such guest.
