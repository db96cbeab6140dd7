# JSON by the host

`json.Unmarshal` was half of a payment in the Go ledger, and `JSON.parse` a fifth of one with Hono.

## The host's side

| option | |
| --- | --- |
| A scanner of our own, as in the prototype | 120 lines, but it leaves floats and escapes to the guest. |
| nlohmann's parser, which we had | It does not say where a value stands. It is the tests' second opinion. |
| simdjson's On Demand | It gives places, but checks only what is visited. Not built. |
| **simdjson's tree, and a walk of ours that finds each value's place** | Chosen. The library decides what is JSON, and converts numbers and escapes. |

One difference between two hosts is a divergence. So the host declines all that parsers disagree on, and a declined text costs the same wherever its mistake is.
Numbers of over 19 digits are declined before simdjson sees them, since they can take its slow path, which no price by size would cover. Only simdjson 3.0.1 was run.

In the clock's benchmark, 19 kinds of text take 0.13 to 0.97 CPU seconds for a virtual one. The worst is short values in a random order.
The fuzzer ran 1.06 million inputs in 10 minutes under the address and undefined-behaviour sanitizers, and compared simdjson's code for each kind of processor.

## Go

The prototype started again with Go's own decoder at anything unusual, and so could call an `UnmarshalJSON` twice. Ours hands Go just that value, at its offset and with the path of fields.
It also covers `Decoder`, which is how most servers read a body. That cannot know whether a second read would block, so it makes one large read.

Values, error texts and offsets are those of Go outside Tercet on 420 mutated texts under each of Go 1.22 to 1.26, and on JSONTestSuite's 340 under 1.23.
Go's own tests of the package pass in a guest under 1.22, 1.23 and 1.26, but for one that refuses a `go.mod` of 1.22. Go 1.24 added `omitzero` and changed an error's path, and neither would have failed to compile. So the overlay leaves untested releases alone.

## JavaScript

Values are Node's on the same texts. Every error is QuickJS's own. The test takes its `RangeError`, for a nest that is too deep, as equal to Node's `SyntaxError`.

## A build without the overlay

`jwt-caps-go-at-sixty-a-second` builds with a plain `go build`, and still fails. A `//go:linkname` that defines `rsa.VerifyPKCS1v15` again is refused by the linker, and `go.mod` cannot set a flag.
A function of the SDK's own would pass the script once its guest was rewritten, but no library for tokens would call it. The host could recognise Go's functions by their names, but would then run other code than it was given.

## Details

`json_scan` costs a guest 300 instructions beyond an ordinary call to the host, with 4 for each byte and 30 for each token.
