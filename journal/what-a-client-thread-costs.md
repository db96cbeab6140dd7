# What a dense request costs its gateway

## The problem

In [dense traffic](dense-traffic.md) a reply cost its gateway 34 µs: 21 on a client thread and 13 on the core thread. An earlier budget had 17 and 13, but its client sent no token and few headers.
The roofline for the whole system is about 21 µs.

Builds ran side by side on four cores of a busy Intel machine, each with its own cluster of four guests at 3,000 requests a second, and every reply was checked. Two copies of one build differed by about 1%.
The machine's speed moved by a tenth between runs, so compare only within a pair. Tails could not be measured there.

## Each change

| change | client threads, µs a reply, before and after | gain |
| --- | --- | --- |
| Three passes over the headers, not six | 22.2, 18.4 | 3.7 |
| HTTP/2: objects are reused, and bodies are read in place | 19.6, 18.2; 20.2, 18.6 | 1.5 |
| The links' record layer, for clients | 18.0, 16.7; 17.5, 16.3 | 1.2 |
| The same, with HTTP/1.1 on 200 connections for each guest | 33.7, 26.4; 32.7, 26.1 | 6.9 |
| A cache of blocks for nghttp2, and one lookup for a stream's fields | 15.7, 15.2; 17.1, 16.3 | 0.7 |

One after the other, with the gateway on two cores of its own, the client threads went from 19.7 and 19.3 µs to 13.2 and 13.1. The core thread is unchanged.
**On `busy` and `everyday` the gateway gained nothing that could be measured.** Their clients send two headers and no token over plain HTTP/1.1.

### Headers

The token was looked for twice and hashed twice. Each header's name was compared with 11 names of hop-by-hop headers, and then with 18 prefixes and 26 endings to learn whether it may change on a retry. Values were checked byte by byte:
a comment said that the compiler would take many at once, but GCC 12 does that only for loops of a known length at `-O2`.

A prototype remembered each connection's last headers, and gained 0 to 2%. We kept no such memory. Behind a proxy one connection carries many clients, and how long a request takes should not depend on the one before it.

### HTTP/2

A prototype with its own framing and HPACK had gained 11% of the whole system. nghttp2 stays, because strangers' bytes should meet a well-tested parser. The two changes above are 2.2 µs, or about 3%. **So about two thirds of that gain is left.**
nghttp2 still takes 5.9 µs. Over half of that is the decoding and checking of headers, with 1.3 µs for Huffman codes alone, and a fifth is the reply's way through its queues.

The cache of blocks is the smallest gain that was kept: by the profile it is 0.4 µs. We had expected more, but a gateway already had mimalloc.

We set aside two ideas by argument. To handle each request from inside nghttp2's callback would keep one buffer warm, but a request that is reset in the same read would then reach its guest.
To turn off HTTP/2's old priorities would save nghttp2 a tree, but it then sends replies strictly in order, and a small one could not pass a large one.

### Records

The gain is clear only with many connections, where each finds OpenSSL's state cold. That was the dearest way in for small requests, and the gain there is 6% of the whole system.

The price is that strangers' records meet our own code, of under 200 lines. The handshake stays with OpenSSL, as do TLS 1.2, the other ciphers and a client that asks for short records.
A fuzzer gives the same records to both. Writing it showed two places where ours was laxer: an alert amid a fragmented message, and up to 32 of `user_canceled` in a row. Both are now refused.

OpenSSL's clients put AES-256 first, so the server must use its own order, or curl and Node would have gained nothing.

## The promises

The audit of a run over HTTP/2 and TLS found nothing, and 500 seeds of the simulator passed.

Two attacks through a shared gateway were run for 35 to 60 s each, on four crowded cores. **They prove little, because the controls leaked there too**, at up to 5 bit/s, before and after.
`same-gateway-requests` gave 0.64 bit/s before and 0.15 after the first three changes. Side by side with a later build, which also had other work on admission and the schedule, it gave 0.63 before and 1.58 after.
`same-gateway-pipelined` stayed under 0.5 in both. These runs used neither HTTP/2 nor TLS.
Four short runs on an idle machine were cut off before they reached the attack, so they settle nothing. Their control `apart`, of 18 s, was held and held on 0.3.0, and missed and held on this release. The attack must be run again in full.

## Each way in

`benchmarks/cluster/run interfaces`, with a token and ordinary headers, on two gateways. The figures are the gateways' µs a reply, for 0.3.0 and then for this code, side by side in one run of 3 s each.
0.3.0 fed one archiver and this code three. Small bodies came at 16,000 a second and large ones at 4,000, so the large ones also share fewer ticks.

| | 60 bytes | with TLS | 2 to 8 KiB | with TLS |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 30, 29 | 43, 35 | 96, 95 | 119, 109 |
| HTTP/2 | 34, 28 | 36, 29 | 106, 102 | 117, 108 |
| HTTP/2, passed on | 46, 42 | 50, 45 | 155, 157 | 157, 143 |

TLS under HTTP/1.1 was the worst gap for small requests, and is halved. A hop is now the worst, and **is not fixed**. By its profile about half of it is wake-ups: three threads must stay awake to keep [the hop's allowance](passing-requests-on.md).
That is a cost for each second rather than for each request, which is why it is larger at the lower rate.

## What failed

| tried | result |
| --- | --- |
| Prefetching a guest's whole frontend, the next input and the batch's next bytes, and not sorting a sorted batch | The core thread: 14.0 to 14.3 and 14.1 to 14.0 µs in dense traffic, and within 2% on `everyday`. We had been sure that it waits for cold data. |
| Prefetching the next exchange, and copying runs of header lines at once | 0.3 and 0.5 µs, under 1% of a reply. Not worth its code. |
| A profile that showed 2.6 µs of acknowledgements sent from `recvmsg` | The measurement's own fault. With a deadline of 40 ms, which side-by-side runs used, replies come too late for the kernel to delay its acknowledgements. With the default it is 0.05 µs. |

## The tail

On a quiet machine, before these changes, dense traffic had a p99 of 26 to 28 ms. One suspect is that a client thread begins to read 6 µs before the tick for each request that it expects, while by the profile a dense request took roughly 16 to read, and now takes 10. What it has not read in time waits a whole tick.
With 12 µs in place of 6, at 20,000 requests a second on the crowded cores, 5.8, 6.6 and 6.7% of inputs missed their tick, against 5.2, 7.7 and 4.6%. So the 6 stands. A quiet machine might decide otherwise.

## Fuller gateways

`everyday` on two gateways in place of six gave 3,340, 3,467 and 3,247 replies per CPU-second, against 2,875, 2,815 and 2,704, alternately on a quiet AMD machine. That is 19% more, with a p99 of 22.5 to 22.7 ms against 22.0 to 22.2.
The gateways fell from about 120 to 90 µs, and the hosts from 215 to 191.

The controller does not gather guests by itself. The hosts' gain comes from guests that share both a host and a gateway, which [placement avoids between tenants](../docs/placement.md), and a lost gateway would pause more guests.
It is the operator's choice, and the manual gives the figure.

## What is left

µs a reply in dense traffic, by `perf`, of 27 in all.

| | now | what would remove it |
| --- | --- | --- |
| nghttp2 | 5.5 | Our own parser |
| Our HTTP, the front and the hand-off | 6.5 | One parse for all who read the headers: perhaps 1.5 |
| Clients' sockets and ciphers | 2 | |
| Packing for the archive | 4 | |
| Writing to links, in the kernel | 2.1 | Fewer bytes |
| Copies on the core thread | 1.9 | Sealing records straight from a batch: perhaps 1.2 |
| Taking a request on the core thread | 1 | Batches that client threads build |
| Decoding and voting on three copies | 1.1 | Blocks, which gave a prototype 1.5% |
| The log's MAC | 0.7 | Poly1305 with wider instructions |
| Polls, releases, sleeps and clocks | 2 | |

None of the estimates in the last column is 3% of a reply, so none was built. For quiet guests the profile is flat: about 75 µs for each batch, spread over hundreds of functions. A build that is trained on a profile gave a prototype 4 to 5%, and is the largest step left.
