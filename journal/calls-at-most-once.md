# Calls at most once

Scripts: `moved-call-charges-a-keyless-bank-twice`, `repeat-refused-with-422-looks-declined`, `retry-after-date-is-ignored`, `frozen-gateway-fails-an-approved-call`, `silent-first-address-fails-every-call`, `lax-answers-look-like-failures`

## The problem

A new gateway sent every open call again, and asked the former gateways only if that was refused with one of five statuses. So it guessed twice: that the partner reads `Idempotency-Key`, and which statuses mean "still at work".
A planned move charged 10 of 10 cards twice at a bank that ignores keys. At one that says 422, 10 of 10 were charged and told "declined". Six earlier mends had each added a case to that mechanism.

## The design

Each epoch records what it has sent, and keeps each result until it is saved in the log (`CallRecord`). A new gateway asks first, and sends only if the records show that nobody has, or `may_send_again` holds.
That replaces `LeftResults`, the separate store of refusals, the guess from the newest call's number, the comparison of two 503s, and a new epoch's taking over a sending on the same gateway, which is now a move like any other.

A call counts as inherited only if it was made before the end of the adopted log, or its first undecided batch. Before, all that were made up to the new epoch's start did. That cost nothing while all were sent again, but would now make every call of an outage's timers "unknown".

| another way | why not |
| --- | --- |
| Let a planned move wait for the open calls. | A call may take 60 s, and new requests are held meanwhile. A guest that always has a call open could never move. |
| Log "about to send" before each call. | A round trip and a sync for every call. It would spare only the calls of the last 12 ms before a death, which have been voted and not sent. Those at the partner stay unknown. |
| Treat a request that the partner's kernel never acknowledged as unsent. | A server that half-closes can still read it. It would be one more guess. |
| Keep sending again for guests that are already deployed. | The default is the bug. |

Only the chosen design was built.

## The HTTP client

- **A frozen gateway.** Reading before judging a timeout is not enough: a freeze between connecting and writing sends the request and then times it out at once. So a call's timeouts run on `RunningClock`, which leaves stalls out. Every other user of the client, etcd's included, now reads before it judges.
  Links to hosts count silence in sweeps already. The server's and the relay's timeouts can still fire first, but give a closed connection or a 504, which say "unknown".
- **Kept connections.** Learning "this server closes after n requests" was dropped on paper: one restart of a server would end all reuse, and 5,000 new connections a second use up the ports. A rest of 10 ms, a peek, and half of the idle limit that the server has shown cost nothing of the kind.
- **Careless answers.** llhttp 8.1 has a switch for only one of the script's three cases. So heads and chunk sizes are tidied in front of it, and it still refuses whatever is ambiguous.
- **Compression** is undone in the gateway, once for all languages, and off the guests' clocks. A small body that unpacks to a large one waits for room as a large one does.

## What went wrong

The first run of `test_partners.py` gave 5 unknown outcomes at banks that honour keys. llhttp calls an end of file an error if it has not been run since the last message, so no close was ever recognised as that of a kept connection.
And a connection's rest was counted from when its response was read, which after a freeze is long after the server began to count.
A new gateway at first waited for a frozen one only until the call's timeout of 2 s. A freeze of 2.5 s then kept its approval, and one of 4 s lost it. It now waits 8 s, which is also how long "unknown" can take if that machine has lost its power.

The first version judged an inherited call by the guest's present settings. So a call that left before `upgrade --idempotent-origin ORIGIN=HEADER` was repeated with a header that its first sending had lacked, and was charged twice. The spec now records when the declarations last changed.

A gateway took `Idempotent-Replayed` out of every answer to its own repeat. If that call was a guest's second attempt, the guest then doubted a true refusal: `tests/promises` showed four, with seed 971146582. A failure now keeps its mark if the key is the guest's own.
The fifth finding of that run was by design: the first sending never arrived, so the repeat's 402 was no replay. `no-invented-failure` now allows just that case, and four forgeries guard its edges.

The only gateway of a cluster took new requests while it waited for its calls to end, so under load it never found such a moment. It now refuses them.

The older script `power-cut-loses-calls` demands that POSTs with no key succeed across a gateway's death, which is the behaviour that was taken away. Its scene is `test_after_a_power_cut_only_the_open_call_is_sent_again`, with the origin declared.
It cannot pass beside `moved-call-charges-a-keyless-bank-twice`: the two guests make the same calls under the same settings, and one script demands a second sending that the other forbids. It now shows 129 unknown outcomes in 58,598 calls, each with exactly one result.
For the same reason `FAULT=gateway pause-fails-orders-for-too-many-calls` has 19 unknown outcomes in 9,000.

## Tests

Four rounds of `test_partners.py` had 95,678 orders at 1,000 a second, and no card was charged twice or wrongly declined. Moves and faults of hosts left no outcome unknown. Kills, freezes and stops of gateways gave 515 unknown outcomes, and 456 calls were repeated at declared banks.

`test_partners.py`, `test_calls.py`, the story `keyless-partner`, `OutboundCallerTest.*`, `CallRepeats.*`, `PartnerClient.*`, `LaxResponses.*` and `ContentCodings.*`.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### The rules for repeats

| a call is open when | if a repeat is safe | if not |
| --- | --- | --- |
| The guest is moved, or its gateway gets SIGTERM | The former gateway finishes the call and hands its result over, or says that it never sent it. Nothing is sent twice. | The same |
| Its gateway is frozen or cut off | It is sent again after 0.75 s. | That gateway's word is awaited for up to 8 s, even past the call's timeout. Then the result has status 0. |
| Its gateway dies | It is sent again. | Status 0. The only witness has died. |
| The server closes a kept connection without answering | It is sent again. | Status 0. That is rare. |

**No failing answer to a repeat is believed**, unless it has `Idempotent-Replayed: true`. A bank says 409 or 422 while it works on the first sending, and then charges the card.
After 408, 409, 422, 423, 425, 429, a 5xx or any `Retry-After`, the call is sent again within its timeout: after 0.1 s and then at most a second apart, or as `Retry-After` asks.
Otherwise the result has status 0, and its body names the last status. So a true refusal can become status 0 after a gateway's death, since nobody can know what became of the first sending.
A repeated GET, HEAD, OPTIONS or TRACE changes nothing, so it is sent again only after 503 or one of those six, and any other answer is its result.

A gateway repeats a refused sending only within a quarter of a second of hearing from two of the guest's seats, so one that is cut off or replaced falls silent.

A result with status 0 does not say whether the server acted. A guest that then calls again makes a *new* call, so it must
choose the key itself, and give every attempt the same one. A refusal of a later attempt then says nothing of an earlier one, unless it is marked as a replay. `guests/checkout/main.c` does this.

- The guest's key is sent as written, quotes included, in place of Tercet's. An empty key, or a second one, is `TERCET_BAD_HEADERS`.
- Tercet adds nothing to make it unique. A server that does not keep its customers' keys apart takes two guests that both
  say `order-17` for one, and so it does a guest that was deployed again and counts from 1. Make keys from `random_get`, whose seed is secret and new for each deployment.
- `tercet run` does the same. With `--seed`, random keys repeat from run to run.

### A call's timeout

The gateway counts it from when the call leaves, and leaves out any time for which it was frozen itself. So no pause of the cluster uses it up.

Nor does a pause count against a timer of your own, or a deadline that several calls share. **While outputs are held and a call is open, the guest's monotonic clock stands**, and it never catches up.
The guest runs on, and so does its calendar. So the timers of such a guest run late by the pause, as on a suspended machine: keep appointments by the calendar.
Outputs are held from when a step is 64 ms late, while the guest has no quorum or is congested, and while its gateway is frozen or being replaced. For a change of gateway, the clock may stand up to a second longer than the pause.

A pause adds at most a deadline, a tick and 64 ms to a call by that clock. But the wait on a rung, of up to 2 s, does count, so a short timer can still give up a call that then succeeds.
A rung is lasting latency, and to hide it would stop a busy caller's clock indefinitely. So give each call its real limit, and wait for its result.

The SDKs hand on the timeout of Rust's `fetch`, a context's deadline and `http.Client.Timeout` in Go, and `AbortSignal.timeout()` in JavaScript, also through `AbortSignal.any()`.
A call whose time is up before it is made is never sent. A redirect that arrives after the deadline, though in time for the gateway, is followed, and has the whole time again.

### Backlogs

After a pause, a guest could take more requests than it has room for. So while a quarter of its limit on calls or their bytes is taken, and one was made for the last request, the next request waits. Results pass it, and make room.
The other three quarters are for requests that need several calls. A guest that puts its calls off to timers gives no such sign, and must queue those that do not fit.

The backlog of a pause waits for as long as it takes. Any other request waits only until 128 of the calls have been out for 3 s, so that one partner that hangs does not stop the whole guest.
A partner that is only slow fails no request: at 768 calls or 12 MiB, while earlier requests await their replies, the next waits again. That ends once 10 s have passed with no pause, and no answer to any of the 128 oldest calls.

### How calls share a gateway

A call goes only to an origin that the guest was given: the same scheme, host and port. No redirect is followed. The call carries
an `Idempotency-Key`, a hash of its number and the guest's secret, and is sent at most once unless a repeat is safe.

A call may take 60 s and its response 16 MiB. Past either, the guest gets status
0 and the reason.

A name's addresses are raced (RFC 8305), each 100 ms after the last, and the one that answered is tried first next time.

A tenant's calls open at most 256 connections to one origin at a time, so that a backlog does not flood its listen queue. Further calls take the next one that is free, and their timeouts run meanwhile.

A connection is kept for 2 s, or for half as long as the server has said in `Keep-Alive` or has been seen to keep one. Any call but a GET takes it only once it has rested for 10 ms, and the kernel has heard of no close.

A body in `gzip`, `deflate`, `br` or `zstd` is decoded, and loses its `Content-Encoding`, unless the call had an `Accept-Encoding`. It may have 1 MiB once decoded.

A careless response is taken if it can mean only one thing: bare line feeds, stray blanks, folded lines, a repeated length, a length beside `chunked`, and padded chunk sizes. A control character in a header's value becomes a blank, and a line that is no header is dropped. Two different lengths give status 0.

A response that has neither a length nor chunks ends with its connection. Under HTTPS it counts as whole only if the server ends TLS with `close_notify`, and otherwise the guest gets status 0.
Interim responses, chunks' extensions and the like may take 16 KiB, beside the five bytes that a chunk needs for each byte of the body. Beyond that the guest gets status 0 too.

Calls share the gateway's core thread and its descriptors, so one may have to wait for its turn. Its timeout runs meanwhile.

- A guest may begin 200 calls a second, or 16 at once, however busy the gateway is. It may begin more whenever the core thread has had a break in the last 4 ms, or has had half of its time left for reading responses. Guests whose calls wait take turns.
- Calls have the descriptors that clients and links leave, up to 40,000, and three quarters of those may be under way: 30,000 with the package's limit on open files, and 768 with a limit of 4,096.
  A guest may have at most twice as many under way as are still free, not counting a quarter that is in reserve, of which it may have a 64th. So guests whose partners hang leave some for the others.
  Under a lower limit than the package's, a guest that has its share borrows places for clients, while over 3,000 of those are free.
- While a second of a guest's allowance of bytes waits as results, its calls that end keep their places. Each place may hold some tens of KiB of a response.
- Responses are read in an equal share for each tenant. The time for that does not keep clients' requests from being read.

A planned move to another gateway repeats no call. If the old gateway is frozen, the new one first waits for it for up to 8 s.

If the refusal of a repeat has a status that means "try later", the gateway tries again until the call's timeout.
