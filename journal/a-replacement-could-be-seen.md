# Replacing a replica must not hold up any loop

## The problem

The protocol was right, and the guest could still read the sender. With pauses of 1 s, no median was late in 166,203 batches and the
KS distance on the guest's clock was 0.005, inside the margin. Yet the decoder got 85% of 300 symbols. Pauses of 50 ms gave 49%.

## Finding it

The first guess was the instrument. Its open-loop client also read the replies, so it sent a little late whenever they came, and could pass their
timing on to the guest. That was a real flaw, and the client for that channel now has its own thread and asks only for acknowledgements. But it was not the
cause: 84% after it. (Nor did it explain the leak across machines: 66% before, 64% after.)

A pause of 1 s differs from one of 50 ms in that the replica is replaced. So we ran it on three hosts, where it cannot be: 54%.

Then `perf`, listing each unbroken run of a loop's thread around one replacement:

| loop | stood still for | doing |
| --- | --- | --- |
| gateway | 2.2 ms, then 5.7 ms | mostly the TLS handshake with the newcomer's host |
| gateway | 2.8 ms | sending the newcomer the whole log at once |
| supplier | 1.6 ms | the handshake with the newcomer |
| supplier | about 3 ms, seven times | encrypting and sending snapshot pieces of 1 MiB |

While the gateway stands still, requests wait in their sockets and join a later batch. That is a few requests in two thousand, which no distance between
distributions will show, and a decoder that looks at each symbol's slowest request finds at once.

## Options

1. **Keep every loop's steps short.** Handshakes on threads of their own, pieces of 128 KiB, and 128 KiB of log for each report from the laggard.
2. **Anchor a request by the kernel's time of its arrival**, not by when the gateway read it. A stall shorter than `grace` would then be
   invisible to the guest, whatever its cause, a busy guest on the same gateway included. It needs timestamps from the socket to the sequencer, and batches sealed
   for past ticks. Not built. It is the next thing to try.

We did 1. Pauses of 1 s, 60 symbols, 30 replacements, on a shared machine:

| | the guest's clock | reply times | outputs that missed their tick |
| --- | --- | --- | --- |
| before | 84% | 94% | 1,287 |
| after | 54% | 60% | 139 |
| no replacement possible | 54% | 56% | 120 |

With 300 symbols and 150 replacements it is 49%, though that probe had the quiet guests' longer tick.

## One more, found by reading

A guest's slow replica could be replaced once in 2 s, and a replica that is 2 s behind is down. A sender that follows at once would be racing the
controller for a pause. We built that sender (`chase`), and it did not win in 28 moves. The limit is now 1 s all the same.
