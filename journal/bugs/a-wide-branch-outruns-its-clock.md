# A branch that carries 256 values cost one instruction

Script: none

Found by: the audit of commit 9f02c04a.

**How it showed.** A loop whose branch carries 256 values ran ten times slower than its clock, where the documents allow three.

**The cause.** Such a branch moves 2 KiB down the stack, and was counted like any other.

**The mend.** A guest that is deployed or upgraded in format 3 pays one more instruction for each four values that are moved. That is counted as the code runs, so one translation still serves all formats.
A turn of that loop now counts 72 instructions and not 8.

**The test.** `Format.FromTheThirdOnABranchPaysForTheValuesThatItMoves`.

**The cost.** None for code whose blocks and functions carry fewer than four values, as is usual for C, Rust and Go.
