# A shard's redirect led to no host

Found by: a model's tests of JavaScript guests on real processes.

**How it showed.** A service that was called at `/g/shop/` redirected to `http://shop.1/done`. A guest with a capital letter in its name did the like.

**Cause.** A JavaScript guest's `request.url` has its own name as the host, in lower case. The gateway looked for the exact name that the client had used.

**Fix.** It ignores case, and also accepts that name with a shard's number.

**Test.** `FrontTest.ALocationThatMeansTheGuestGetsThePrefixThatItsClientUsed`.
