# A backup carried out a request that then got 503

Script: none. `test_a_backup_carries_out_no_request_that_gets_503` is the case.

Found by: a tester, with [these](held-and-restored-guests.md).

**How it showed.** A request waited while its guest was backed up. The guest then halted, and the request got the 503 that says that it will never be delivered. The restored guest carried it out.

**The cause.** Only the gateway knows which requests it will dismiss, and it did not know what a backup held. The halt need not come at that moment: it is enough that the request still waits.

**The mend.** In format 3 the controller asks the gateway once more, when it has the state. If that has dismissed an earlier request since the snapshot was ordered, or has begun its epoch since and so cannot tell, the backup is made again.
Otherwise it dismisses none of the requests that wait then. If the guest halts before it takes them, they stay kept, and their clients get 504.

**The tests.** That one, and `BackupsOfAGuestThatHalts.*`.

**The cost.** One more round trip for each backup. A backup that meets a halt or a change of gateway is made twice. Those clients wait 10 s for a 504, where they had a 503 at once.
