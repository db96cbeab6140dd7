# What a host cannot do for a guest

Three bugs stay open because each mend that was thought of breaks another promise. The options were reasoned, and none was built.
[A held call](one-clock-and-a-held-call.md) and [a late crash](work-that-an-upgrade-cannot-see.md) are of the same kind.

## A generator that was seeded once (K32)

Between reseedings, Rust's `thread_rng` or Go's `rand.New` computes its next number from memory alone. A restore keeps memory byte for byte. So the copy draws what the original drew, whatever the host does.

| option | why not |
| --- | --- |
| Restart the program after a restore | It empties a ledger in memory, and drops the open calls that a continuation is there to finish. A tenant whose state is in the store can do it, by `tercet upgrade`. |
| Tell the SDK of a restore | Rust's SDK depends on no crate, and no SDK can find a generator that the program made. |
| Patch each library, as the overlay does `math/rand` | It covers only the releases that were patched, and a generator that is seeded on purpose must still repeat. |

## A Go server with no SDK and no idle moment (K53)

On WASI, Go polls its sockets only when no goroutine can run, or as it collects garbage. A host gives input only as the answer to such a poll.

| option | why not |
| --- | --- |
| Interrupt the guest | The module exports no function that polls. |
| Rewrite its scheduler as the module loads | A stripped module has no names, and each release of Go differs. |
| Slow its clock until all goroutines sleep | That breaks every timer, and does nothing for one that never sleeps. |

The SDK's watchdog makes the runtime poll, from inside.

## A server that never takes its results (K13)

Memory is bounded, and a call that has left may bring 16 MiB. So one of these must give:

| option | why not |
| --- | --- |
| Drop results | That was [the first bug](bugs/listening-server-loses-a-calls-result.md): a charge's result was lost. |
| Refuse a call unless its largest result has room | A guest could then have four calls open, and not thousands. |
| Let requests pass the results that the gateway keeps | This is the one to try. It changes the gateway's one brake on a guest's intake, for the sake of a program that ignores 64 MiB of results. |
