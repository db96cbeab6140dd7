# A deployment before a rebuild took a lost name

Script: `deploy-before-a-rebuild-takes-a-lost-name`

Found by: a model's outside check of the operator's tools.

**How it showed.** An empty guest carried out a paid order again, and the rebuild then refused the true one.

**Cause.** Deployments were refused only once a round had run.

**Mend.** `Rebuilder::is_needed`: a controller remembers a guest that this etcd has never listed. An archiver's memory does not count, since it may have come from a site that is lost whole.

**Test.** `cluster.witnesses`

**Cost.** After a lost etcd, `tercet rebuild` must be run even if no host is left.
