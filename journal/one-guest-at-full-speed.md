# One guest at full speed

## The problem

Only toy ledgers reached 5,000 requests a second. [The example acquirer](an-acquirer-as-a-tenant-writes-it.md) took 300 payments a second in Go and 100 in TypeScript. A prototype on 0.3.0 had saved over half of a payment's time, but the acquirers have since moved to stored calls, so we profiled again.

`acquirer_benchmark` runs one replica, with its partners played in virtual time. Its counts repeat exactly. Its times below are as machine code at `--mips 1664`, on a machine with three times as many busy threads as cores. They varied by about 8% between runs, so trust the counts, and only large changes of the times.

## Each change

Thousands of instructions for a payment, with microseconds in brackets. Each row includes those above it.

| change | Go | TypeScript | Rust |
| --- | --- | --- | --- |
| Before | 1,182 (1,212) | 2,165 (1,724) | |
| The acquirer remembers verified tokens | 981 (1,052) | 1,463 (1,173) | 474 (305) |
| Agenda edits end no savepoint, and leaves are edited in place | 981 (896) | 1,463 (1,131) | 474 (279) |
| Cheaper calls in the SDKs | 940 (888) | 1,269 (895 to 1,012) | 469 (269) |
| An edit in place is charged for what it costs | 901 (831) | 1,235 (832 to 926) | 432 (244 to 251) |

The second row's two changes were measured only together. The prototype had 6 to 12% for the first, and 1 to 3% for the second.

**Tokens.** A thousand merchants each keep a token. With `--fresh-tokens` the cache gains nothing. A hit shows in the reply's time, but only to one who has the token.

**Savepoints.** Each step of a webhook or a stored call changed the store where a replay could not repeat it, and so ended the savepoint. The prototype wrote one kind of record for each kind of step. We record the agenda's raw writes instead, which covers stored calls and whatever comes later with one mechanism. An edit that moves a full store's mark still ends the journal.

**JavaScript.** The prototype added a function `post`, which tenants would have had to use. Instead `fetch`, `tx.call` and `tx.sendWebhook` make no `Request` if the URL is normal and the options are the usual ones. That took a run of 30 s from 1,425,000 instructions to 1,310,000. The surprise was `AbortSignal.timeout`: its timer, and the exception that it made 8 s after each call had ended, cost as much again. A timeout of a second or more now gets a timer only with a listener, and otherwise expires when it is read. That gave 1,221,000, against 1,193,000 with no signal at all.

**Go.** The prototype's `Post` saved 32%, when a payment made two plain calls. Now it makes one, and all that `http.Client` adds to the SDK's transport is 39,000 instructions, or 4%. That is not worth a second copy of its logic in the overlay. We replaced `Header.Write` and a `sync.Map` instead. We first blamed 200,000 instructions on the poller, since the profile shows them in `poll_oneoff`. They are the engine's work on stored calls and webhooks, which is charged wherever the program waits. So we did not take the prototype's change to the poller.

## Keeping up

While requests waited, the agenda had 1,000 steps a second, and a payment needs three. So an overloaded acquirer took payments that it then charged and announced ever later.

| option | why not |
| --- | --- |
| The agenda goes first | A chain of timers, or a backlog of webhooks, would keep every client out. |
| Inputs and steps in the order of their times | A hundred thousand timers at midnight would hold the next request until all had run. |
| One step for each input | Beside a backlog of dear timers, each request would wait for one. |

So a commit earns one step for each webhook or call in it, and a stored result earns one for its booking. At most 64 are saved up. Nothing can earn more than it spends, and a backlog gains nothing.

Calls were paced to 10,000 a second at any speed, which capped every engine at 3,333 payments. The pace now grows with `--mips` above 832, since placement reserves as much more.

## HTTP/2 to partners

At 2,000 payments a second and 300 ms, HTTP/1.1 needs 600 connections to the issuer, and a stall brings as many more handshakes. We extended the load generator's client of HTTP/2, and did not write another.

It is not negotiated for every partner. One broken connection leaves all its calls unknown, and results' headers change their case, so a tenant should choose. The choice is a header of the call, and not a setting of the guest. That needs no format, and serves plain calls, stored calls and webhooks alike. No request leaves before the server's settings have come, so a server of HTTP/1.1 gives a true *not sent*.

At 800 payments a second on three busy cores, a payment took 292 and 278 µs of the gateway over HTTP/1.1, and 277 and 263 over HTTP/2.

## In a cluster

**Every aim was missed.** The aim was each rate below for two minutes, with a p99 within 100 ms of the issuer's 300. Each row is one run of `benchmarks/acquirer/steady` on 9 to 20 cores of a quiet machine, beside one or two other rows. The rate began at once, since the benchmark had no rise yet, and refused clients repeated. No reply, charge or webhook was wrong in any run that gave its verdict.

| | payments a second | seconds | p50, p99, ms | refused at least once | slips for overload |
| --- | --- | --- | --- | --- | --- |
| TypeScript, machine code | 800 | 120 | 1,176, 12,128 | 7% | 9 |
| Go, machine code | 1,200 | 120 | 18,354, none | 88% | 4 |
| Rust, machine code, `--mips 2600` | 5,000 | 15 | none, none | 87% | 5 |
| Rust, machine code | 3,000 | 10 | 5,492, none | 74% | 7 |
| TypeScript | 350 | 45 | 2,079, 34,953 | 66% | 6 |
| Go | 600 | 45 | 13,039, none | 80% | 8 |
| Rust, `--mips 1100` | 2,000 | 45 | 1,177, 8,860 | 3% | 3 |

A run of Rust at 3,000 for two minutes was ended by our time limit before it had a verdict. Its nodes may have gone on running beside all rows but the first two. The plain ledger in Go served 4,998 a second as machine code with no refusal, but at a p99 of 51 ms, where the aim was 30.

At about half of a core, runs of 15 s on three busy cores refused nothing. Those were Go and TypeScript at 400 a second, whether the rate rose in 1 s or in 20, and Rust at 1,200, all as machine code. A payment took a host 1,200, 1,200 and 370 µs there, which is one and a half times a lone replica's. So the aims need a whole core or more, and a guest that comes near that is cut far below what it can serve: Go at 1,200 kept the least busy of its hosts only a fifth busy.

The default clock is unchanged. Interpreted Go takes about 2 ns for an instruction, where 1.2 are allowed. Offered 1,000 a second for 10 s, it left 2,622 of 15,000 payments unfinished at `--mips 416`, with no cut, and 7,186 at 832. That is better, but neither is prompt, and one run each is too little to change a default by.

## What was left out

| idea | result |
| --- | --- |
| A table of multiples for a P-256 key that is used often | The multiplication falls from 80 µs to 16, but OpenSSL takes 45 to 50 ms to build the table, which cannot be interrupted. All three replicas would be late at once. The prototype built it after 256 uses, so a guest that changed keys then would have cost its hosts three times its price. The cache of tokens saves more. It was not merged, and so was not run against Wycheproof. |
| Savepoints of 16 ms, in place of 4 | Once webhooks ended none, the gain could not be told from noise, and a crash would cost 12 ms more. |
| Overwriting an agenda's record when it is put off, in place of a delete and an insert | It saved 3.4% of the count in Rust and about 1% in the others, and no time that we could see. |

## Why a sudden rise was cut to a sixth

In the prototype, a rise to 1,400 payments a second left 219, where 950 held after a slow rise. That run had eight slips for overload, so it was cut again and again.

`SeatLoad` takes a seat's capacity to be the requests that it gets past while a queue stands. That assumes that a request's work is done when it is taken. Most of a payment's is done when its three results come, which is 30 ms to over a second later, and longer on a high rung. So just after a cut, a seat is still busy with the payments from before, gets past few new ones, and seems slower the deeper it has been cut. This follows from the code and fits that log, and the runs above show the same repeated cuts, but no experiment has confirmed the cause. A mend would count results as work, or measure nothing until the calls that were open at the cut have ended.
