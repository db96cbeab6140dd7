# A cheaper load generator

## The problem

The generator cost 40 to 52 µs a request, which is more than the gateway that it measures. At the brief's peak it would need 400 cores. The aim was 10 µs, with every reply still checked.

**Only the cheapest form reaches that aim**, and barely: short bodies, pipelined and gathered. The forms that the scenarios use gained about a tenth.

## Where it went

A profile under HTTP/2 and TLS, with a token and ordinary headers, had 28% in our own code, 28% in the C library (mostly its allocator), 19% in nghttp2, 13% in the kernel and 6% in OpenSSL.
No function of ours had over 2%. On a quiet machine the generator also sleeps between any two requests, and a sleep and a write cost more than all the rest.

## What was changed

- `tercet-lab` is linked with mimalloc.
- A request has fewer allocations, its ids are written without a formatter, and a reply that comes in order is checked without waiting in a table.
- `--gather 1ms` sends all that is due once a millisecond. Requests are still timed from when they were due.

On a quiet AMD machine of 32 cores, alternately, with 10 guests at 5,000 requests a second each, and `everyday` at its full size:

| µs a request | before | after |
| --- | --- | --- |
| HTTP/2 over TLS, 500 bytes, a token and ordinary headers | 52, 52, 52 | 47, 48, 52 |
| HTTP/2, 60 bytes, two threads; after with `--gather 1ms` | 29, 29, 31 | 13, 14, 15 |
| `everyday`; after on two gateways, not six | 60, 60, 62 | 54, 53, 56 |

Side by side on four busy cores, the first two changes together gave 35.6 to 30.8 and 32.7 to 29.0 under HTTP/2, and 30.1 to 27.9 and 31.3 to 28.7 under HTTP/1.1. They were not timed apart.
All of these figures are from before [the work on client threads](what-a-client-thread-costs.md), some of whose code the generator shares.

Afterwards, on the busy cores, four guests at 5,000 a second with bodies of 60 bytes cost 14.8 µs under `--http2 --gather 1ms`, of which nghttp2 took over a third.
With `--connections 2 --pipeline 128` they cost 11.2 and 11.3 µs under `--gather 1ms`, and 9.9 and 10.1 under `--gather 2ms`.

## Why `--gather` is off

It makes the gateway's work easier too, which then has a packet and a TLS record for several requests. Real clients do not arrange that. It is for runs in which the generator is the limit.

## Not built

- **Framing and HPACK of our own.** It would save about a fifth. But the gateway's cost depends on how headers are compressed, and with nghttp2 they are as most clients send them.
- **Requests made ahead of time.** Captures and refunds name payments from earlier replies, so only the transfers could be.

Without multiplexing, 10 µs is out of reach on loopback: a write alone costs the sender about 7, since it also runs the receiver's side of TCP.
