# A move turned an approved payment into a 502

Script: `moved-call-fails-a-rust-relay`

Found by: a tester of the clients.

**How it showed.** A Rust guest answered each request with the result of its call to another guest. After `tercet move`, 20 of 20 charges were approved, and all 20 clients got 502 for good.

**The cause.** A new gateway sends open calls again, and the partner marks its answer `Idempotent-Replayed`. A guest's reply with that header was refused. So the program worked until its first change of gateway.

**The mend.** A guest that is deployed or upgraded in format 3 may have that header in a reply. The gateway takes it out, as it always did, and sets its own. That mends C and Rust alike, with no new build.

**The test.** `Format.FromTheThirdOnAGuestMayPassOnAResultThatWasReplayed`.

**The cost.** None.
