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
