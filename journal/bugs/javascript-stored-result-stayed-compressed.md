# A stored call's result stayed compressed in JavaScript

Found by: a model that tested the SDKs as their users would, before 0.4.0 was released.

**How it showed.** A program passed its request's headers to `tx.call`. The bank charged the card and answered in gzip, so the handler threw at each try and booked nothing.

**Cause.** The gateway decodes a result only if the call has no `Accept-Encoding`, and a JavaScript guest cannot decompress. `fetch` removed that header, and `tx.call` did not.

**Fix.** The one function that prepares the headers of every kind of call removes it. Go, Rust and C keep the header, as they do natively, and can decompress.

**Test.** `test_every_kind_of_call_joins_a_repeated_header_and_names_no_encoding`

**Cost.** None.
