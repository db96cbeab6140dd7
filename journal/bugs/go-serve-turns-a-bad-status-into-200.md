# Go's `Serve` turned a bad status into 200

Script: `go-serve-turns-a-bad-status-into-200`

Found by: a tester.

**How it showed.** A handler reported a failure with a status that was never set. The client got 200, where net/http panics and it gets 502.

**The cause.** Every status under 200 was ignored, as if it were interim.

**The mend.** A status under 100 or over 999 panics, and so does 101. Three more differences from net/http went with it:

- A reply's header with a malformed name is dropped, and a lone CR in a value becomes a space. Both gave 502.
- A call whose body is not as long as its `ContentLength` says is refused. What was left of a body used to be sent as if it were all.
- The response to a `HEAD` has the length -1, for unknown, where it had 0. The gateway passes no `Content-Length` on.

**The tests.** `test_a_status_that_is_none_gives_502`, `test_untidy_headers_are_cleaned_up` and `test_go_makes_up_no_length_for_a_call`.

**The cost.** A look at each letter of the names of a reply's headers. It was not measured.
