# A cut HTTPS response looked whole

Script: `cut-https-result-looks-whole`

Found by: the audit of commit 9f02c04a

**How it showed.** A partner answered a guest's call with `approved=100000`, with no `Content-Length`, and closed. A relay that had no key ended the TCP stream one record early. The guest got a 200 with `approved=10`.

**The cause.** `TlsStream` reported the end of the stream below as it reported `close_notify`. That is harmless where a message shows its own end, but such a response does not.

**The mend.** For a client, an end without `close_notify` is now an error, so the guest gets status 0. That holds for every HTTPS client here, including downloads. A server still takes a bare end, since a request always shows where it ends.

**The test.** `ClientTest.ABodyThatEndsWithItsConnectionIsWholeOnlyIfTlsSaysSo`.

**The cost.** A server that sends neither a length, nor chunks, nor `close_notify` can no longer be called. Its responses cannot be told from cut ones (RFC 9112, 9.8).
