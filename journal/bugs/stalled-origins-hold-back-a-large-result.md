# Stalled origins held back a large result

Found by: the author of [an earlier fix](hanging-merchant-fails-a-banks-answers.md), as its cost. [A later audit](../the-known-bugs-of-0.3.0-today.md) showed it on real processes, in two runs of two.

**How it showed.** Six merchants stalled after 1.2 MB of their answers to webhooks. A bank approved a charge at once, with as large an answer, in a call with a timeout of 3 s. After 6 s the guest had neither the result nor the timeout, and its own timer gave the charge up.

**Cause.** `ResponseRoom` reads at most six of a guest's responses of over 1 MiB at once, and one kept its place while its server stalled. The timeout of a response that is crowded out does not run, so that an approval does not become "unknown".

**Fix.** The gateway looks at each large response four times a second. While an origin finds no place, a response that has a place and has brought under 64 KiB in a second is given up. So is every large response to a webhook, since a merchant could trickle just fast enough, and a 2xx counts as delivered anyway. The rule holds in each of the room's three steps, and over HTTP/2.

A response that failed was charged to the guest's bandwidth as if it had filled its place. Six that gave way would have held up all small results for 6 s. One that is given up, or times out, is now charged for what was read.

| way that was not taken | what is wrong with it |
| --- | --- |
| Let the timeout run | The approval becomes "unknown", which was the earlier bug. |
| Give each origin a place | A guest with many origins could take 16 MiB of its gateway's memory for each. |
| Count only the bytes read | A merchant then stalls after 15 MiB. |

**Tests.** `StalledResponses.*`, `ResponsePace.*` and `OutboundCallsTest.AResponseThatWasGivenUpUsesTheAllowanceOnlyForWhatWasRead`.

**Cost.** A stalled response can end with status 0 before its timeout, if at least six origins have large responses under way.

**What remains.** A result still waits beyond its timeout behind six origins that keep sending over 64 KiB a second to plain or stored calls. Behind stalled ones it waits a second for each that is ahead of it in a place's line.
