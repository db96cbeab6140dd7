# A 202 hid a refused key

K14

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A request under a used key got 202, and was never carried out.

**Cause.** The gateway dropped every reply to a client that awaited a 202, though most were voted before that left.

**Mend.** In part: a key's refusal is released as any reply is, and in one step replies leave before acknowledgements. So the client hears it if the guest reaches the request in its own tick. Otherwise the 202 is first, as it must be in a pause.

**Test.** `AClientThatAwaitsA202`. `cluster.open_gateway` shows the rest.

**Cost.** None.
