# A 202 hid a refused key

K14

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A request under a used key got 202, and was never carried out.

**Cause.** The gateway dropped every reply to a client that awaited a 202, though most were voted before that left.

**Mend.** None. One was built and undone: a key's refusal was released as any reply is, and took the 202's place if it was due no later. A 202 waits only for disks, and a reply for the guest. So on a busy machine which of the two came varied from run to run, and showed the hosts' pace. To fix the order, the 202 would have to wait for the guest, which it must not in a pause.

**Test.** `cluster.open_gateway` shows it.
