# A repeat that was parked outlived its key, and was carried out again

Script: `parked-repeat-is-charged-twice`

Found by: a tester, and a review of [the parking of inputs](outputs-stop-while-an-input-waits.md)

**How it showed.** A guest kept keys for 10 s. One of its three hosts was down for longer than that, with no spare. A payment's repeat had been sent and saved in good time, and was paid a second time when the host came back.
A new request with a UUIDv7, which had had its 202, got 410 and was never carried out. With the default lifetime it takes a pause of a day, or a repeat that comes late in its key's day.

**The cause.** A key is judged when the guest takes its request. Before inputs were parked, a batch kept its anchor through a pause, so that was as good as when it came. A parked batch gets the time of the recall, and the keys had aged meanwhile.

**The mend.** The key table notes how its clocks stood when each batch was parked. Keys are judged and expired by the oldest such note, until the guest has come to a later batch. A backup gives the keys' ages by that note too.

**Tests.** `Keys.OfParkedRequests*`.

**The cost.** 24 bytes of state for each parked batch, in format 3.
