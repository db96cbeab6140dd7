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
sockets yield to a due timer after 250 us.

## What the fuzzer found

After two million runs, a form feed in a URL came back in a 307's `Location`. llhttp's default mode lets it through. It is
now built in strict mode.
