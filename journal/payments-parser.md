# The payments guest pays by the instruction

**The problem.** Each payment is parsed three times, by an interpreter. Most of a 500-byte body is
fields that the ledger ignores, but it must still refuse a malformed one.

`benchmarks/replica` gave these for a 518-byte transfer without a key, host calls included: medians
of seven, in thread CPU time, on a busy machine.

| the guest | CPU | virtual time at 200 mips |
| --- | --- | --- |
| scans strings a byte at a time | 4.18 µs | 68.7 µs |
| eight bytes at a time | 2.46 µs | 29.4 µs |
| and through `wasm-opt` | 2.50 µs | 29.2 µs |
| and with `-O3` | 2.48 µs | 29.1 µs |

The word scan finds quotes, backslashes, control characters and non-ASCII in six operations. It never
checks for the end, because the host puts eight zero bytes after every body. A test compares it with
nlohmann/json on damaged bodies.

We did not know at first that clang runs `wasm-opt` whenever that is installed. We found out when it
rejected two stripped modules. It gains nothing here, and made the module depend on the machine that
built it, so the build now avoids it.

**Filling 64 MiB.** Requests wait for the guest to start. It asks the host for random bytes, which
cost one instruction for every four: 85 ms of virtual time, against 66 to 72 ms of real CPU time. A
lower price would let the clock run ahead of what a host can do, and every replica would start out
late.
