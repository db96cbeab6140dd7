# 51 replies that were counted as wrong

Tests: `payment_stream_test.cpp`, `guest_client_test.cpp`.

In [the whole fleet's first load](../the-whole-fleet.md), one generator of 250 counted 51 wrong replies, and kept none of their texts. **What they were cannot be proved.** We found two right answers that the generator counted as wrong, reproduced both against that very build, and found no wrong answer.

## What is known of that generator

Its busiest guest took 4,500 requests a second and answered after 1 to 2 s, while clients waited 0.5 s. Each timeout retires an HTTP/2 connection and moves to another gateway, so the generator's loop never emptied its queue of ready sockets for 25 s and more.
Its timeouts wait for that queue to empty. So a try could stay open for the whole 30 s of its patience: 38,768 replies took over 25 s. None of its guests crashed, diverged or changed its gateway under load.

## Each way to count a wrong reply

| the generator sees | could a sound cluster cause it there? |
| --- | --- |
| A reply that is not the model's, or a `seq` that contradicts real time | No. The model replays only an unbroken run of `seq`s, so a request that was given up cannot mislead it. |
| 408 | **Yes.** A gateway says that 30 s after a request's first byte, if the rest has not come. HTTP/2 sends the headers of up to 100 requests ahead of their bodies, so one stalled connection earns dozens together. |
| 410 | **Yes,** once the guest has taken 300,000 later keys. At 4,500 a second that is 67 s. An asynchronous input and its collection may take 62 s together, so it needs a generator that is also catching up. |
| 409 | No. It needs 8,192 repeats of requests that the guest holds open, and this guest answers at once. |
| 400, 413, 422, 431, 500 or 502 | No. None depends on load. |
| A 202, or another request's reply, by way of a retry that joins its original or is passed on | We read those paths. A join compares a hash of the key, the body and the kind of wait, and the relay numbers requests for each link. |

The 408 fits best. The gateway looks every 3.75 s, and the generator threw away any answer later than 31 s, so it would see only about a quarter of them, and only from a connection stalled for a request's whole life. 51 is within one connection's streams.
[The next run of the whole fleet](../the-whole-fleet-again.md#what-it-showed) bore that out, short of proof: three overloaded generators got 38, 43 and 48 such 408s, and no reply was wrong.

## Reproductions

The gateway was that run's build, and the generator counted as it did then.

| run | old count | new count |
| --- | --- | --- |
| Replies later than the timeout, 6 and 16 gateways, and the generator given a half or a third of a core. It fell up to 68 s behind. Three runs, 2.3 million replies. | None wrong. On loopback the kernel takes every write whole. | |
| The generator's uplink capped at 6 to 25 Mbit/s with small socket buffers, and the generator then stopped for 35 s, with a patience of 40 s | One run of three had 14 wrong, all 408, and 47,131 unchecked. | Three runs of four had 1, 7 and 25 such 408s. None was wrong or unchecked. |
| `--key-limit 2500` at 3,000 a second, so that repeats come after their replies have gone | 42 wrong, all that were shown 410 | None wrong. 41 to 54 timed out. |

## The mend

The product was right, and the generator has changed. It still fails a run for any request that gets no reply in time.

- A 408 is tried again, but only if the request is 30 s old. A younger one is wrong. If the guest had taken it all the same, its `seq` would show.
- A 410 counts as a timeout, but only if the generator has sent more than `--key-limit` keys since. Otherwise it is wrong.
- Both are counted, as `stalled_tries` and `expired_tries`, so a run says whether they happened.

## The 4% that could not be checked

One request with an unknown outcome ended the checking of all its guest's later replies. Such a request still counts as lost, and is now asked about again, with the same key and a timeout of 10 s, so that the model can go on.
`timed_out` tells those apart from inputs that were forgotten, and `unsettled` counts the ones whose outcome stayed unknown. A repeat that timed out after its original had been answered used to excuse a gap in the `seq`s, and no longer does.
