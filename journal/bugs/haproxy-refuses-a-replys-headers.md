# HAProxy refused a reply for its headers

Script: none. The tests below show it.

Found by: a tester.

**How it showed.** Through HAProxy, a client got 504 for a reply with 4,096 headers, or with a header whose name had 300 bytes. Both are within a guest's limits, and pass through nginx.

**The cause.** The configuration allowed 1,024 headers, and its buffer had no room for the 8 bytes that HAProxy adds to each. And HAProxy keeps the length of a name in one byte.

**The mend.** It allows 4,200 headers, in buffers of 48 KiB.

**Still open.** No setting lifts the limit of 255 bytes for a name. A gateway could only refuse such a reply or drop the header, and that would break a guest which works without HAProxy. The 504 is true, in that it leaves the outcome unknown, but each repeat gets it too.

**The tests.** `test_a_reply_passes_with_as_many_headers_as_a_guest_may_give`, and `test_a_reply_passes_with_a_header_whose_name_has_256_bytes`, which is expected to fail.

**The cost.** Each of HAProxy's buffers is half as large again.
