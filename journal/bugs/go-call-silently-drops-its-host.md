# A Go call silently dropped its Host

Script: `go-call-silently-drops-its-host`. Found by: a model's outside check of 6b688480.

**How it showed.** A call to a fixed address named its site in `Request.Host`. It reached the address's default site, with no error.

**Cause.** The SDK's transport never read that field. A guest may not choose `Host`, since its allowed origins would then mean little.

**Fix.** A call fails if its `Host` is not its URL's. So does one with trailers, which were dropped in the same way. A reverse proxy keeps its client's `Host`, which names the guest or its gateway. To refuse that would break every such proxy, so it passes if the program has left it unchanged, which the request's context shows. The first try let only the guest's bare name pass, but gateways hand the client's own `Host` on. The second also asked for a `RequestURI`, and a model that tested the fix found that this refused forwarders which use `http.Client`.

C and Rust already got an error from the host. JavaScript drops the header, as Node's `fetch` does.

**Test.** `test_a_call_is_not_sent_with_another_host_than_it_names`

**Cost.** A reverse proxy behind a program's own `http.Server` must clear `Host`, since the SDK does not see its requests.
