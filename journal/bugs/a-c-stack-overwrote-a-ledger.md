# A C guest's stack overwrote its ledger

Script: `c-template-overwrites-its-ledger`

Found by: a tester.

**How it showed.** In a project of `tercet new --language c`, a handler with a local buffer of 100 kB changed the static balances. All three replicas agreed on them.

**The cause.** The linker's stack has 64 KiB, and grows down into the static variables.

**The mend.** The template links a stack of 2 MiB at the bottom of memory, so an overflow is a crash, and is undone. The SQLite example has one of 1 MiB. A project that was made earlier needs [that option](../../docs/guest-interface.md) added.

**The test.** `test_a_large_local_buffer_overwrites_nothing`.

**The cost.** 2 MiB of `--memory-mib`.
