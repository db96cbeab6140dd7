# One tenant's calls stalled the gateway

Script: `failing-calls-stall-the-gateway`, `partner-stalls-the-gateway`, `open-calls-use-up-descriptors`

Found by: the audit of commit 9f02c04a

**How it showed.** Another tenant's clients waited for seconds while six guests retried calls to a closed port, or while a partner sent interim responses, a chunk's extension or empty lines without end.
And twenty guests whose partner hung used up the gateway's 4,096 descriptors, so that it took no new client.

**The cause.** Nothing bounded the calls of all guests together, or the bytes of a response that are neither head nor body. And client threads stop reading while the core thread has no break, whatever keeps it busy.

**The mend.**

- `CallTurns` begins a guest's calls beyond 200 a second only while the core thread has time to spare, and bounds those under way by the descriptors, in fair shares. Unused connections are closed when they would go beyond that.
- A response may have 16 KiB of such padding, and TLS 64 KiB in a row without data.
- A partner can still answer thousands of calls at once. So each tenant's sockets have a share of their own, and the time for sockets that are not urgent does not stop the client threads (`Poller::pressed_for`).

On four busy cores, the neighbour's longest wait is now 40 ms beside the failing calls and 20 ms beside the partner. The hung calls take under 768 descriptors.

**The tests.** `CallTurnsTest.*`, `OutboundCallerTest.HungCallsLeaveDescriptorsAndRoomForAnotherGuest`, `ClientTest.AServerThatPadsItsResponseWithoutEndIsGivenUp`, `TlsLimits.SoIsOneThatKeepsChangingItsOwnKey` and `PollerTest.ALoopThatIsKeptBusyByOrdinarySocketsIsNotPressed`.

**The cost.** On a gateway whose core thread has had no break for 4 ms, a busy guest's calls leave late, and that is no slip.
