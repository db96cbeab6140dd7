# Cryptography by the host

## The problem

`jwt-caps-go-at-sixty-a-second` showed one RS256 check taking 16 ms of a Go guest's clock. `javascript-has-no-rsa-or-aes` showed that JavaScript had no such check at all.
The project's tests of both are in `tests/languages/test_crypto.py`.

## What the host is asked

| option | |
| --- | --- |
| Handles to keys and hashes that the host keeps | Not built. Snapshots, savepoints, backups and upgrades would all have to carry them. Checking a key on each call takes a few microseconds. |
| OpenSSL's parsers and its whole RSA | Not built. What they accept changes between versions, and one difference is a divergence. Its PSS draws its own salt. It answers a flawed private key with a second, longer exponentiation, so the cost would not follow from sizes. |
| Only modular powers and compression functions, as in the prototype | Not built. Each of four SDKs would need its own padding and DER. |
| **Pure functions on flat keys, with our own range checks, padding and DER, and OpenSSL's arithmetic** | Chosen. |

OpenSSL 3.0 has no RFC 6979. Its nonce is a dozen lines of HMAC, and OpenSSL takes a given nonce, so no second library was added.
HMAC is written out too, because OpenSSL's cannot be suspended, and a long message is hashed 256 KiB at a time.
Ed25519's rules for points of small order are the Web Cryptography API's, and are checked before OpenSSL is asked. That its equation has no cofactor is still OpenSSL's choice, and only a unit test holds it to that.

Wycheproof's 6,686 vectors for these algorithms and the unit tests pass, and 100 seeds of `simulate --crypto` give one fingerprint, with OpenSSL 3.0.19, with 3.6.5, and with the processor's extensions masked.
The fuzzer ran 2.1 million inputs, without sanitizers. Of 8,024 Web Platform Tests near these algorithms, 3,005 fail: all but two by an error that is thrown, mostly for an algorithm that we lack. Those two expect no `crypto.subtle`.

## Costs

The first prices came from `openssl speed`. The clock's benchmark showed them wrong for RSA of unusual sizes, which misses OpenSSL's fast code.

| CPU seconds for a virtual second | first prices |
| --- | --- |
| Signing with 2,048, 3,072 or 4,096 bits | 0.8 to 0.9 |
| With 1,152, 1,920 or 3,968 | 1.4 to 1.5 |

Such sizes now cost double. Those between 3,328 and 4,096 bits are refused for signing, since they would be the longest calls of all. The worst row is now 0.92, on a busy machine, and SHA-256 takes 0.83 without its instructions.

The prices were at first plain instructions. A guest with a high `--mips` would then have got 6 ms of a core for 1.5 ms of its clock. The overrun meter counts a slice as 1 ms at most, so it would not have seen that. Above the default speed a call now costs a fixed time.
A neighbour's latency beside the longest call was not measured.

Two of the first 100 simulated seeds failed a bound of 100 ms on a reply. Their guests ran at 2 mips, where signing and verifying alone take longer. `--crypto` now gives guests 200 mips at least, as other heavy stories do, and 1,500 seeds pass.

## Go

| option | |
| --- | --- |
| Functions of the SDK's own | Libraries for tokens would not call them. |
| Replacing the library's symbols in the linker | It would need no flag. But it relies on how the linker treats duplicates, and it loses Go's own code, which other curves and sizes need. Not built. |
| **`go build -overlay`** | Chosen. It wraps public functions where it can, since those do not change between releases. |

So the script, which builds with no flag, still gives 16,073 µs. With `GOFLAGS=-overlay=...` it gives 122.
An overlay cannot add a package to the standard library, which was the first try. A selection of Go's own tests of six packages passes in a guest, under Go 1.23 and 1.26.

The default transport is not replaced, since packages assert its type. It gets Tercet's as the handler of `http` and `https`. With the time zones, the Go ledger grew from 7.8 to 8.5 MB.

## Payments

`benchmarks/crypto/run.py`, with a whole cluster and its client on four cores of a machine whose load was 35 to 70. No reply was wrong in any run.

| | instructions | offered a second | refused, RS256 and ES256 | p99, ms | ms of each host for one |
| --- | --- | --- | --- | --- | --- |
| Go | 525,000 | 500 | none | 51, 46 | 1.4 |
| | | 1,000 | 22%, 14% | 214, 196 | 1.04 |
| Hono and jose | 1,800,000 | 100 | none | 39, 40 | 5.4 |
| | | 200 | 18%, 1% | 368, 532 | 4.7 |

Four earlier runs at the higher rates refused between 1% and 75% in Go, and between 3% and 30% in JavaScript. **So neither 1,000 nor 200 was shown.** Both fit their clocks, at 63% and 43%, but those cores took 2 to 2.6 ns for an instruction.
Verifying is now 17% of Go's count, and 5% of JavaScript's. The rest is JSON, allocation and jose's own code: `jwtVerify` takes 848,000, of which `subtle.verify` is 152,000.

Calls cost more than cryptography does. With three by an `http.Client` that has a `Timeout`, at 60 payments a second:

| | instructions for a payment |
| --- | --- |
| As it was | 2,050,000 |
| The overlay tells net/http that our transport obeys contexts, which saves a goroutine and a timer for each call | 1,830,000 |
| And `GOGC=400`, which was not made the default | 1,740,000 |

One guest at the default speed can so serve about 450 such payments a second. The host's own charge for three calls is 250,000.

`crypto.randomUUID` fell from 175,000 to 33,000, by using the engine's `toHex`.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### What it costs

A cost follows from sizes alone, so a guest's clock, and with it the time of each reply, tells nothing of a key. Any call's costs come on top. With more `--mips` a call takes the same time, since the host is no faster.

| | instructions | µs at `--mips 832` |
| --- | --- | --- |
| A hash | 500, and 2 for each byte | 3 for 1,000 bytes |
| An HMAC | 1,200 more | 5 |
| AES-GCM | 2,000, and 1 for each 2 bytes | 3 |
| ECDSA: verify; sign | 92,000; 47,000 | 110; 56 |
| Ed25519: verify; sign | 142,000; 122,000, and 2; 4 for each byte | 170; 150 |
| RSA of 2,048 bits: verify; sign | 70,000; 1,080,000 | 85; 1,300 |
| RSA of 3,072 bits | 139,000; 3,360,000 | 170; 4,000 |
| RSA of 4,096 bits | 236,000; 7,740,000 | 280; 9,300 |
| Reading a key | 50,000, and 20 for each byte | 60 and more |

RSA costs up to twice as much if its bits are no multiple of 1,024. `build/benchmarks/clock/clock_benchmark crypto` compares each cost with real time, hostile keys included.
The longest call, an RSA signature of 4,096 bits, takes a core for about 6 ms. After 1 ms another thread serves the host's other guests.

`benchmarks/crypto/run.py` measures whole payments that check a token, encrypt a card and sign a webhook.

### The same on every host

Replicas must agree, though their hosts may have different processors and versions of OpenSSL. So no call keeps any state or draws any randomness, and OpenSSL gets only arguments for which mathematics fixes the result. Tercet's own code decides which keys and encodings are accepted, and reads no `openssl.cnf`.

| test | checks |
| --- | --- |
| `unit.crypto` | The RFCs' vectors, hostile keys, and the cases of Ed25519 on which libraries differ. Run it with each new release of OpenSSL. |
| `wycheproof` | Every vector of [Project Wycheproof](https://github.com/C2SP/wycheproof) for these algorithms, given a checkout |
| `languages.crypto` | Each SDK on a cluster, against Node, and against Go outside Tercet |
| `sim.crypto`, `crypto_fuzzer` | A guest that signs among faults; damaged keys, and any arguments |

What each operation costs a guest:

| operation | µs of the guest's clock |
| --- | --- |
| A hash, an HMAC or AES-GCM, of 1,000 bytes | 3 to 5 |
| Reading a key | 60 or more |
| ECDSA: verify; sign | 110; 56 |
| Ed25519: verify; sign | 170; 150 |
| RSA of 2,048 bits: verify; sign | 85; 1,300 |
| RSA of 4,096 bits: verify; sign | 280; 9,300 |

Replicas agree across versions of OpenSSL because no call keeps state or draws randomness. So in Go, ECDSA ignores the random source. An Ed25519 key signs by its seed alone.
