# A 304 with a length never reached the guest

Script: `not-modified-call-times-out`

Found by: a tester of the clients

**How it showed.** A partner answered a call with 304 and a `Content-Length`, or with 204 and `Transfer-Encoding: chunked`. The guest got status 0 after the call's whole timeout. And with a tab after `chunked`, the chunks' framing reached the guest as a 200's body.

**The cause.** llhttp waits for whatever body the headers announce, and takes a coding that it does not recognise to mean that the body ends with the connection.

**The mend.** A 204 or 304 has no body. `chunked` is recognised with any white space around it. Any other transfer coding, which is never asked for, gives status 0.

**The tests.** `ClientTest.AStatusThatHasNoBodyHasNoneWhateverItsHeadersSay` and `ClientTest.NoTransferCodingIsTakenForTheBody`.

**The cost.** None.
