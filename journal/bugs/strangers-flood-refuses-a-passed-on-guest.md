# A flood of 401s had another tenant's passed-on payments refused

Script: `strangers-flood-refuses-a-passed-on-guest`

Found by: a model's outside check of clients and connectors.

**How it showed.** A guest at 600 requests a second, by way of another gateway, was refused 2,800 times in 11 s. The mend of [the passed-on flood](passed-on-flood-refuses-its-neighbour.md) caused it.

**Cause.** `PassedShare` cut whenever any client waited to be read, even behind its own flood. Its floor also refused a quiet guest's burst of over ten.

**Mend.** It cuts only within 2 s of a client thread's leaving requests unread for the core. With 0.2 s the passed-on flood's script failed 3 of 3. With 2 s it failed 1 of 3, as it did before, at a load of 80. A guest under 200 a second is spared by a bucket.

**Test.** `PassedShares.AQuietGuestsBurstIsNotRefused`. The rule about the core has only the script.

**Cost.** None was measured.
