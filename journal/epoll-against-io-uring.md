# epoll, not io_uring and not Asio

## The problem

More than half of a gateway's CPU time is spent in the kernel, on sockets. io_uring promises to batch that. Asio, which
we began with, re-arms a socket with a system call after every read.

## What was built

Commit `299a3d5` has all three behind one interface, and `TERCET_POLLER=asio` or `uring` picks one. All three passed
the same socket and HTTP tests.

- **Asio**: its epoll reactor, used for readiness, with our own reads and writes.
- **epoll**: level-triggered. One `recv` for each event, and one `send` for each message.
- **io_uring**: liburing, by hand. One multishot receive for each socket, into a ring of shared buffers, with
  `SINGLE_ISSUER` and `DEFER_TASKRUN`. All of a turn's sends go in the call that waits.

## Figures

The machine was shared and overloaded (load 27 to 70 on 32 cores), and CPU time per request moved by a third from one
minute to the next. So the three clusters ran **at the same time**, with the same seed. Compare along a row only. No run
met the latency target, because of the other work, and every reply of every run was right.

Replies per CPU-second, with `tercet bench --bodies 500 --bursts`, 8 s:

| load | Asio | epoll | io_uring |
| --- | --- | --- | --- |
| uneven: 12 hosts, 14 guests, 10,000/s | 5,732 | **5,962** | 5,105 |
| the same | 5,171 | **5,502** | 5,345 |
| the same | 4,329 | **4,501** | 4,308 |
| the same | 4,944 | **5,024** | 4,804 |
| one busy guest: 4 hosts, 9,000/s | 10,130 | **10,231** | 10,058 |

On gateways io_uring was level with epoll (from 5% less CPU to 9% more). On hosts it cost 4 to 20% more. A host has a
link or two and a message at a time, so there is nothing to batch.

The HTTP server alone (`benchmarks/http`, one run each, microseconds of CPU per request) told another story:

| requests/s | Asio | epoll | io_uring |
| --- | --- | --- | --- |
| 5,000 | 24.0 | 25.1 | 29.1 |
| 60,000 | 11.1 | 10.0 | **7.2** |

From that last figure we expected io_uring to win. It did not carry over to the cluster.

## The choice

epoll. It won all five runs, in a third of io_uring's code, and it works where containers forbid io_uring. Asio was 1
to 6% behind, and by then did nothing for us but wait. Commit `ba11278` removed both.

It later became edge-triggered, for the sake of [fair shares](fair-shares-of-a-gateway.md).

If one gateway ever takes 60,000 requests/s or more, measure io_uring again, for gateways only.

One trap: in C++, liburing 2.3's `io_uring_buf_ring` has its flexible array at the wrong offset, so the code fills
the ring by hand.
