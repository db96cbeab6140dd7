# A Go job lost its calls' results

Script: `go-job-loses-its-calls-results`

Found by: a tester.

**How it showed.** Sixteen goroutines each fetched 800 kB and worked on it. Two or three of the calls never returned, with no fault.

**The cause.** Go's runtime looks at its sockets at each garbage collection, and runs no other goroutine then. Each look was given the next input. Results went to the queue for `wait`, which drops the oldest beyond 4 MiB.

**The mend.** For a guest whose settings are of format 3, a look that does not wait is given no input while that queue is half full. The results wait with the other inputs.
A server that spins, and never asks for its results, must still get its requests. So the 4,096th look in a row counts.

At first, a goroutine that went through that many collections without a pause could still lose a result. Go stops polling `EVENTS_FD` once it is readable, so its looks were like those of such a server.
The SDK now also waits for that descriptor to be writable, which it never is. The host takes that for a promise to fetch the events, and does not count those looks. It needs no state for this, and an older host ignores it.

**The tests.** `LargeResults.*`, and `test_go_loses_no_result_however_long_a_goroutine_keeps_its_turn`.

**The cost.** Such a spinning server takes 4,096 looks for each input, once its queue is that full. A Go guest that has made a call polls one more descriptor.
