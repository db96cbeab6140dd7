# A streamed upload ended its HTTP/2 connection

Script: `streamed-upload-ends-an-http2-connection`, `streamed-lines-end-an-http2-connection`

Found by: a tester of clients and SDKs.

**How it showed.** Go's client streamed 3,000 lines of JSON. The gateway closed the connection as a flood, with ten payments under way on it.

**The cause.** Each frame cost 64 bytes of the connection's allowance, and each line of 27 earned only 27.

**The mend.** Each 8 bytes of a request's body pay for a frame. The body's 1 MiB and the guest's bandwidth bound those.
At first a frame could pay only for itself, so a client that wrote each record's comma apart was still cut off.

**The test.** `Http2Test.ABodyMayBeStreamedLineByLine` and `ABodyMayBeStreamedWithAFrameForEachSeparator`. The floods of `Http2Test` are unchanged.

**The cost.** A client may send eight times as many frames for a body.

**What is left.** A body in over a thousand frames that average under 8 bytes is still taken for a flood.
