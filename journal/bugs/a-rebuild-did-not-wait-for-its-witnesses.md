# A rebuild did not wait for its witnesses

K9, K31

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** With the archiver cut off, `rebuild --lost h3` took two former seats for current.

**Cause.** A rebuild weighed only the memories of nodes that happened to have joined.

**Mend.** A guest that lacks a seat waits until most of its set of archivers has joined. For the rest, see [the late witness](../a-late-witness.md).

**Test.** `cluster.witnesses`

**Cost.** Such a rebuild needs archivers, if only empty ones, or `--force`.
