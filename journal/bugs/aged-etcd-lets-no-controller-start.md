# An aged etcd let no controller start

Script: `aged-etcd-lets-no-controller-start`

Found by: a model's test of an aged cluster.

**How it showed.** With 800,000 keys, a controller that restarted listed etcd again and again, and never came up.

**Cause.** Each page's request named the whole rest of the prefix, and etcd walks all of that. The listing outlasted its revision, which is compacted after 30 s.

**Fix.** A long listing asks for narrow ranges. Stops also [no longer leave keys](../the-register-under-churn.md) where a starting node lists them.

**Test.** `RangeCursor.ALongListingTakesStepsInProportionToItsKeys`, with as many keys.

**Cost.** Up to three times as many requests, after the first 16 pages.
