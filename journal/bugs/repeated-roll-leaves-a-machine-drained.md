# A repeated roll left a machine drained

Script: `repeated-roll-leaves-a-machine-drained`

Found by: a model's outside check of the operator's tools.

**How it showed.** After Ctrl-C and a repeat, the cluster had no spare host.

**Cause.** A roll took every drain for the operator's.

**Mend.** etcd records which drains are a roll's.

**Test.** `cluster.true_words.Commands`

**Cost.** One more verb. A leader of an earlier release does not know it.
