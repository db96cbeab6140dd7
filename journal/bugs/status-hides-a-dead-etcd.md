# The status and a roll took a broken etcd for whole

Scripts: `status-hides-a-dead-etcd`, `roll-takes-a-cut-off-etcd-for-whole`, K42

Found by: a model's outside check of the operator's tools.

**How it showed.** With etcd dead the summary was all healthy. A roll rebooted a member while another was cut off from its peers.

**Cause.** Only `--json` showed the silence, and a roll tried only a handshake.

**Mend.** Both ask each member's `/health`, by way of a controller. The summary and each paused guest's reason name a silent etcd.

**Test.** `cluster.true_words.Etcd`

**Cost.** `tercet status` waits up to 2 s for a silent member, but not with `--json`.
