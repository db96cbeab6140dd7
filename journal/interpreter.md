# The interpreter: a register machine that counts only when it jumps

## The problem

Every request runs three times, so the interpreter's speed is paid for three times. It must also count
instructions exactly, stop on request, and be saved in a form that does not show where it stopped
before. No interpreter that we could find does all that. The mark was 8 times wabt's `wasm-interp`, and
wasm3, which counts nothing, had been measured at about 20 times.

## Options

These were weighed on paper. Only the chosen ones were built.

**Dispatch.** One function with computed gotos, or one function for each step, joined by tail calls. We took
tail calls: steps can then be templates, and can be joined by the compiler (see
[superinstructions.md](superinstructions.md)). GCC 12 cannot be made to promise a tail call. So the
interpreter returns to its caller every 16,384 instructions, which bounds the native stack even if one is
missed. In the release build none of the numeric, memory or fused handlers has an indirect call.

**Counting.** One decrement for each instruction, or a step at the head of each block, or neither. Each place in
a function has a fixed position: the instructions before it in the text. The register holds the fuel plus the
position, so straight code and branches that are not taken do nothing at all. A taken branch subtracts a constant
and compares.

**Operands.** wasm3 keeps the top of the stack in a register *instead of* its slot, and so has to spill it. Here
every step writes its slot *and* the register `last`. The register is only a cache, so a saved state
never mentions it.

**Dead slots.** A register machine leaves rubbish in slots, and a restored one has other rubbish. Either
every safe point has a map of live slots, or all live slots are contiguous. We took the second: at a safe point every
operand is in its own slot, and a callee's frame starts at its arguments. The state is then the stack up to its top.

**Bounds.** Guard pages need 8 GiB of address space for each of up to 6,000 replicas on a machine, and a
signal handler beside the sanitizers'. We compare on every access.

**Host calls.** `run()` returns at each, and there are no callbacks. A call that waits needs nothing special,
and can be saved while it waits.

## Figures

`interpreter_benchmark`, CPU time, counting on, the median of five alternating rounds. This is commit 955b934's
interpreter, before superinstructions, on a nearly quiet machine.

| kernel | ours, M instructions/s | wabt | ratio (range) |
| --- | --- | --- | --- |
| ledger with JSON | 2,144 | 86 | 24.8 (18.7 to 25.6) |
| hash | 2,828 | 96 | 29.1 (18.9 to 30.2) |
| sort | 2,163 | 93 | 23.1 (21.7 to 24.6) |
| C library | 2,155 | 79 | 26.9 (19.3 to 28.9) |

We did not run wasm3 on these kernels.

## What went wrong

The first run of the specification's tests failed 211 assertions, from two bugs. A branch on a constant put that
constant in slot 0, over a local. And telling wabt to forgive errors in custom sections also forgave a malformed name.

The differential test's first disagreement was not ours: wabt keeps a NaN's payload when it converts between the two
float types, as it may. The test now multiplies those results by one on wabt's side.

After that, 10,000 generated programs agreed with wabt in every result, count and byte of memory. The fuzzer ran 1.6 million
inputs in 10 minutes on two cores and found nothing. wabt is not instrumented, so the fuzzer explores its reader blindly.

To see that the tests can fail, we planted five bugs.

| bug | caught by |
| --- | --- |
| one dead slot is saved | differential, unit |
| `last` is not reloaded on resuming | spec, differential, unit |
| `block` is counted | differential |
| a changed table is not saved | unit |
| a store across two pages marks only the first | unit |

## Safe points

A guest stops only at a *safe point*. There is one at each taken branch, call and return, before each 8 KiB of a bulk operation, and after each 1,000 instructions of straight code.

When asked to stop at count *N*, the guest stops at the first safe point from *N* on. That is at most about 10,000 instructions later, or 200,000 after an operation on a table of the largest size, or 750,000 if every access touches a new page. A call to the host, a trap or an exit from *N* on takes effect only when the guest may run further.

Safe points depend only on the program. So the state at *N* is the same, bit for bit, however often the guest was stopped, saved and restored on the way.
