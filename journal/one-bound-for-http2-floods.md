# One bound for HTTP/2's floods

## The problem

HTTP/2 has had a run of denial-of-service attacks: floods of resets, pings, settings, priorities, continuations and empty frames, windows opened by the byte, and headers that unpack to thousands of times their size.
nghttp2 has gained a limit for some of them, one release at a time. Debian 12 has 1.52 with some of those patched in, so what it bounds depends on the day of its installation.

## The options

| option | verdict |
| --- | --- |
| Rely on nghttp2 | It has no limit for empty frames, dribbled windows or unknown frames, nor for pings whose answers are read. |
| Rely on the fair queue | It keeps a flood from costing other guests, but the flood would still use up the share of all new connections. |
| A counter for each kind of frame | Eight limits to tune, and none for the ninth attack. |
| **One allowance, which frames spend and answered requests earn** | Chosen. All these attacks are frames that lead to no answer. |

A reset needs one rule more: a request that reached the handler counts against the 128 streams until it is answered, reset or not. Rapid reset is then only an ordinary flood of requests, which the gateway already refuses.

Two processes sent 20,000 such floods in 9 s to one gateway, of five kinds, each on a new connection. A guest of that gateway at 500 requests/s had a p50 of 15.9 ms and a p99 of 24.6.
One on another gateway had 15.7 and 21.8 meanwhile. That is one run, on a busy machine. An idle HTTP/2 connection took about 15 KB.

## What went wrong

RFC 9113 suggests that a server which refuses a request early should reset its stream with `NO_ERROR`, so that the client stops sending. With that, curl 7.88 threw the 413 away and reported "Stream error in the HTTP/2 framing layer".
The stream is now left open, with no more window, and is reset only if the client has not closed it within a few seconds.

The first plan gave each stream a window of 4 KiB, the size from which a request waits for its turn. A body of 5 KiB would then have needed a round trip through the gateway's loop, and its arrival would have shown that loop's load. The window is the usual 64 KiB.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### The rules of HTTP/2

A client chooses HTTP/2 by ALPN under TLS, or on a plain port by starting with its preface ("prior knowledge"). The guest sees the same request as it would by HTTP/1.1, but with
names in lower case: `:authority` becomes `host`, and cookies are joined into one line. A key may be repeated by either version. Replies leave as they are ready, in any order.

The limits above hold, with these differences:

| when | the client gets |
| --- | --- |
| a body, URL or head is too long, or a large request's turn is too far off | the same 413, 414, 431 or 429 on that stream. The connection goes on. |
| a large request waits for its turn | no more window for it than the first 64 KiB |
| 128 requests are open or unanswered | `REFUSED_STREAM` for the next, which is not saved. A request that the client has reset counts until it has been answered. |
| a request is not complete after 30 s | 408 on that stream |
| a header block is not complete after 30 s, or a reply gets no window for 30 s | `GOAWAY`, with the reason in words |
| a request is malformed | `RST_STREAM` with `PROTOCOL_ERROR`. It is not saved. |
| a frame is malformed | `GOAWAY` with the error's code |
| a head unpacks to over 48 KiB, or the allowance of frames is overdrawn | `GOAWAY` with `ENHANCE_YOUR_CALM` |
| the gateway stops | `GOAWAY` with no error, and the replies to what it had taken |

The allowance of frames is one bound for all of HTTP/2's known floods: of resets, pings, settings, priorities, continuations, empty or unknown frames, and of data or windows by the byte.
A connection has 1,000 frames, and 100 more each second. Each answered request earns 8, and one is earned by each 64 bytes of a reply's body and each 8 of a request's. So a body may be streamed in frames that average 8 bytes.

All that nghttp2 holds for a connection counts towards the limits on unread replies and on buffered bytes. That includes the head of a reply whose stream the client has reset, which nghttp2 keeps until its turn to be sent.

Response headers are compressed without a dynamic table, so that tenants who share a proxy's connection learn nothing of each other's from their size.
A connection that carries several requests at once has the timing of one that pipelines.
