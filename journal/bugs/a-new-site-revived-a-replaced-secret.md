# A new site revived a replaced secret

Found by: a model that tested the operator's tools on real processes.

**How it showed.** A guest's archivers missed a change of its secret, and then the site was lost. A new cluster with only the old `archive.key` restored the guest with the stolen secret, and said nothing.

**Cause.** The register knows secrets by prints that are keyed with `seal.key`. Under another key, none matched.

**Fix.** A secret whose print is unknown is left out if one of its name was withdrawn after the moment that is restored. The runbook now asks for `seal.key` too. Leaving out every secret that had ever been changed would have stopped most guests of such a site. A key that the register carries would let whoever reads etcd guess weak secrets.

**Cost.** Without `seal.key`, a guest whose archive ends just at a change of its secret can lose the new secret too. The command names it.

**Test.** `new_sites.OtherCredentials.a_secret_stays_replaced_though_the_archive_missed_that`
