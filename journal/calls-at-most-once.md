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
