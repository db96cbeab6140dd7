# A Go client's download killed its payments

Script: `go-clients-download-kills-its-payments`

Found by: a model's outside check of release 0.3.0.

**How it showed.** Go's stock client read a reply of 3 MB through a buffer of 4 KiB. The gateway took that for a flood, and all ten payments on the connection lost their replies.

**Cause.** A body earned frames as it was sent, and the credit was capped at 1,000. Go takes 4 MiB into its buffer, and sends two window updates for each 4 KiB that the program reads later.

**Fix.** Bodies also earn a credit that only window updates can spend, and that has no cap. A relative was fixed too: a reply that had no window for 30 s closed the whole connection. Now only its stream is reset, if others are open.

**Test.** `AClientMayGiveBackTheWindowOfALargeReplyLongAfterItCame`, `AReplyThatIsNotReadCostsNoOtherRequestItsAnswer`

**Cost.** A client may send one more frame for each 256 bytes that it has been sent, at a time of its choice. A real flood still ends its connection at once, with its open requests: nghttp2 cannot go on after it has been stopped amid a read.
