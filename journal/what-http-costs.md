# What HTTP costs a gateway

## The problem

A gateway took about 27 us of CPU for each request. The whole system has 66.

## Where it goes

`perf` on one gateway at 20,000 requests/s, clients on loopback, links under TLS, on a shared machine:

| | share |
| --- | --- |
| `send`, once for each reply | 37% |
| - of which the client's side of TCP, which loopback runs in the sender | 21% |
| `recv`, once for each request | 6% |
| `epoll_wait` | 6% |
| the rest of the kernel | 7% |
| our own code, of which about half is HTTP | 25% |
| libc and libstdc++: copies and `malloc` | 13% |
| TLS on the links | 6% |

A request that is not pipelined needs one read and one write, so over half of this is the floor. With a stand-in for the
gateway (`benchmarks/http`), the server and front took 8 to 10 us at 30,000 to 50,000 requests/s. The client took 15 to
17 us, and eight threads of it sent 198,000 requests/s.

## What was tried

Each ran beside the unchanged build, on the same seed. None moved the gateway's CPU time by more than 6%, which is about
the noise.

- **Less memory touched.** A reply is built in a buffer that all connections share, and no list of connections is kept
  in order of use. Kept.
- **An optimised `std::string`.** One file was compiled with `-O0` to save build time, and the linker chose its copies of
  `std::string`'s members for the whole program. We expected much from this. Fixed all the same.
- **Reno in place of BBR**, and **mimalloc**. Not kept.
- **io_uring**: see [epoll-against-io-uring.md](epoll-against-io-uring.md).

## TLS for clients

In `benchmarks/http` at 20,000 requests/s, the server took 14.3 and 14.2 us a request without TLS, and 32.0 and 31.3 us with
it. That includes 512 handshakes in 100,000 requests.

## A refusal is not free

A 429 does none of the gateway's work, but it is still a read and a write, and it took 11 to 12 us where replies that
share a tick took 8 to 9. A gateway that is itself out of CPU therefore gains little by refusing. It reads more slowly
instead, and TCP pushes back. So that accepted work still finishes, links are polled ahead of a crowd of clients, and
sockets yield to a due timer after 250 us. Later it learnt to refuse all the same: see [a-gateway-out-of-cpu.md](a-gateway-out-of-cpu.md).

## A second look

In `benchmarks/cluster/run busy` a request cost its gateway 29.2 us, of which half was the kernel's. We looked for wasted system calls and found none: no read until
`EAGAIN`, and no `epoll_ctl` or timer for a request. `malloc` and `free` were 9%, and much of the rest was the first touch of a connection's memory.

| change | us a request, in runs of 8 to 10 s | |
| --- | --- | --- |
| Connections share warm buffers for heads, replies and TLS, and keep a lone exchange inside themselves. With mimalloc preloaded. | 25.8 | kept |
| One pass over the headers, and ballots in a node map | 26.1 | kept, though it shows only in the profile: time outside the kernel went from 44% to 41% |
| Seats offer the anchor in advance, so there are 0.2 frames a request and not 0.5 | 19.5 to 21.9 | the largest gain, and not HTTP's |
| Dozing 1.25 ms between reads, not 0.5 ms | 20.0 and 21.4 | not kept: twice as many outputs missed their tick |
| Dozing 2.5 ms | 19.3 | not kept: within the noise, and the median rose by 1.4 ms |

We did not time the shared buffers without mimalloc. `uneven` ended at 30.5 to 35.6 us. `send` is now 40% of a gateway, and over half of that is the client's side of loopback.

An input holds its idempotency key twice: alone, and among the headers that the guest is promised. That is about 5% of a payment's bytes. We left it, since pointing into the headers would change the log's format.

## What the fuzzer found

After two million runs, a form feed in a URL came back in a 307's `Location`. llhttp's default mode lets it through. It is
now built in strict mode.
