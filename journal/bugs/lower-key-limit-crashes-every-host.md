# A lower key limit crashed every host

Script: `lower-key-limit-crashes-every-host`. No release had it.

Found by: a model's test of the mend of `siblings-reads-evict-clients-replies`.

**How it showed.** After a sibling had read 40 MB and `--key-limit` was lowered, each host that loaded the state failed an assertion.

**Cause.** Two queues share a memory. The first was read before the second had made that memory cover the blocks of both.

**Mend.** Both memories are grown to what the state uses before any queue is built.

**Test.** `KeysByKind.OpenAgainAfterTheirLimitIsLowered`

**Cost.** None.
