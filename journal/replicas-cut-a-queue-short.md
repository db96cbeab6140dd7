# Replicas cut a queue short

Script: `burst-of-dear-requests-shuts-a-guest`

**This was undone before any release**, and is kept as [a patch](patches/replicas-cut-a-queue-short.patch). It skipped requests that were saved, and the requirements promise that a saved input is delivered exactly once. A shut guest answers nothing wrongly, and has a remedy in `--rate-limit`, so that is the lesser bug. The patch can be used if that promise is ever narrowed to acknowledged inputs.

## The problem

Of 2,000 requests of 60 ms that came in half a second, the gateway admitted 1,650. That was 100 s of work for clients who get 504 after 10 s, and the guest served nobody else meanwhile.
[Three fixes at the gateway](bugs/burst-of-dear-requests-shuts-a-guest.md) had failed, for one reason: the gateway must decide before a request has run, and so it guesses. A burst that comes within one tick leaves it no evidence at all.

## Options

| | outcome |
| --- | --- |
| Refuse at the gateway on the first notice of long work, if the requests in flight are many more than the guest has lately answered | Dropped on paper. It is the third fix again. A Go server whose first request takes 30 ms would refuse the start of a sale, and slow hosts bring the notice late. |
| Put requests whose clients have had 504 behind newer ones | Dropped on paper. The guest still does 100 s of useless work, and out of order. |
| **The replica answers in the guest's stead to a request that has queued too long** | Chosen. It needs no guess, since the replica knows how long the request has waited and what the guest did meanwhile. It goes by virtual time, so no host has a say, and the leak meter is not involved. |

[We had dropped that option](one-budget-for-admission.md) because a saved input would not be delivered. But an input already says whether its client may get a 202, and replicas already refuse the others when there is no room for their key.
So the promise stands as the manual gives it: what was acknowledged is delivered, and what was refused is not. What changes is that a request whose client got 504 may now never be carried out unless it is repeated. A 504 has always meant that the outcome is unknown.

The answer was a 503 at first, which [a restore made false](bugs/a-refused-request-ran-after-a-restore.md). It is now a 504.

## The rule

A request is turned away if it has waited for half of the guest's reply timeout, and its queue *stands*. Waiting counts from the end of any pause or upgrade.
A queue stands once the guest has computed for 2 s more than it has idled, on requests that had each waited over 2 s. One request counts for at most half a second of that.

| tried | why it changed |
| --- | --- |
| Only the wait | By reading, it refuses a backlog that waits for a slow partner, which `RequestBrake` exists to keep, and all that is behind one long report. |
| 2 s of computing, and at least four requests | The cheap requests behind three reports counted towards the four, and 198 of 200 were refused. Hence the cap for one request. |
| Starting over after a second of idling | Refusing takes virtual time too. At `--mips 1`, a long queue kept starting over. |
| Marking keyless requests that may get a 202, in place of those that will not | Dropped on paper. An input that an earlier release had logged would lack the mark, and be lost. So the mark is on those that may be refused, and costs a keyless request a few bytes. It is left off while fewer than 32 requests have come in a quarter of a second. |

The gateway leaves these refusals out of the price of a request, and out of what the guest got through. Otherwise each passes for a cheap reply: in exact time, the p99 of a lasting flood was then 492 ms after its first queue had gone, in place of 253.

## Results

| | before | after |
| --- | --- | --- |
| The script, on a shared machine: seconds with no payment served | over 60 | 3 |
| In exact time, 1,500 requests of 50 ms: carried out | 1,212 | under 128 |

## What it does not cover

- Those who are turned away hear of it after 5 s, and not at once.
- A burst that asks for 202s is carried out whole.
- A server with `--listen` accepts many requests at once, so its queue may stand inside the program. That was not measured.
- A guest that sleeps or awaits a call for each request in turn is idle, so its queue never stands.
