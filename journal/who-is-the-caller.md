# Who is the caller?

Scripts: `another-caller-gets-the-first-reply`, `merchants-share-idempotency-keys`, `retry-after-is-answered-for-ever`, `empty-token-opens-a-guest`.
Tests: `KeysOfCallers.*` and `tests/cluster/test_keys.py`.

## Which headers are compared

[The first rule](credentials-of-a-repeat.md) guessed credentials from the ends of names. With `Client-Cert`, `X-Forwarded-User`, `Stripe-Account` and three more, Bob got Ann's reply, and his payment never ran.

A list of identities fails by giving a reply away. A list of what changes on a retry fails with a 422, which charges nothing. So the list is now of the second kind, and `tercet upgrade` can add to it.
Prefixes were the trap: `X-Forwarded-`, `X-Envoy-`, `CF-`, `X-Amzn-` and `CloudFront-Viewer-` each cover headers of both kinds, so those are listed by name. The list is from memory of those products. Only curl, Node, Go, h2load, Stripe's SDK, nginx and HAProxy were run.

A signature is new on each try. Where it names its key, that name is compared. To compare it whole refuses the retries of AWS's SDKs, and to ignore it makes all signers one caller.

Keys that format 3 recorded are still compared by its rule. The new hash has a part that the old one never has. Otherwise Bob's credentials by the old rule could equal Ann's by the new.

## Where it is computed

`Front` hashes the headers once, into a field of the input. The hash has no key, so that gateways need no guest's secret for it, and the replica folds it under its own. An input without the field, from format 3 or a gateway that is behind, is given one where it is read.

A new alternative of `Input` would have been the usual way to add a field. Every `get_if<ClientInput>` would then have missed it silently, so the type stayed one, and its encoding has a marker.

CPU in µs for each reply, gateway + three hosts, under `wrk` at about 7,000 requests/s (800 with the cookies). The builds ran alternately on four cores of a machine at a load of 60 to 90. The new builds have other changes too.

| headers | 377a8be6 | with OpenSSL's SHA-256 | with libsodium's, which we kept |
| --- | --- | --- | --- |
| Only the key | 46, 51, 47 | 49, 50, 43 | 45, 43, 43 |
| A token, cookies and seven more | 57, 67, 63 | 67, 72, 61 | 66, 51, 53 |
| 1,000 cookies | 451, 548, 473 | 380, 395, 465 | 416, 463, 417 |

We expected the hosts to save more than the gateway paid. With OpenSSL they did not: in nine runs the gateway paid 2 to 12 µs more. With libsodium no difference shows above the noise.
With 1,000 cookies the gateway's own share has doubled, from about 120 µs to 250. It was 400 while each cookie was copied to be sorted.

## Scopes

A scope changes a key's name, so two tries that disagree about it are both carried out. That settled three things.

- The replica applies the scope, and not `Front`: an upgrade has one place in the log, while gateways hear of it at different times.
- A key from before the scope stays unscoped. A request without the header gets a scope of its own, or a stranger could take every merchant's `order-1001`.
- A scope cannot be changed, name a header that changes on a retry, or be `Authorization` beside a callers' token, which takes that header away.

## Freeing a key

| the mark | why not |
| --- | --- |
| `Cache-Control: no-store` | Payment APIs put it on every reply. Each retry of a 200 would pay again. |
| That, on any 503 | "The bank timed out" is often a 503, and the card may be charged. |
| `Retry-After`, or the status alone | A guest that passes on a partner's refusal has not said that it did nothing itself. |
| **`no-store`, with 401, 408, 425, 429, or `Retry-After` on a 503 or 4xx** | Chosen. |

## Empty tokens

An empty string meant "no token" in every layer, and `PUT caller-token` with `{}` opened a guest too. Opening now has words of its own. Trying it by hand found one more: `--caller-token= --protect` made `--protect` the token.
`--close` and `--former` have their own routes, because an older controller ignores a field that it does not know. It would have opened the guest, or put the former token in force.
