# A held guest dropped inputs that had their 202

Script: `held-guest-drops-saved-inputs`

Found by: the audit of commit 9f02c04a.

**How it showed.** Ten payments got 202 while the guest was busy. It crashed in a timer before it had taken any. After `upgrade --force` none of the ten was delivered.

**The cause.** A halted replica answered every request with 503, and forgot it. Nobody heard those answers.

**The mend.** A replica cannot know which requests have had a 202: the gateway decides that after the batch is in the log. So from format 3 on a halted replica keeps every new request, and answers none.
Once the halt is voted, the gateway gives no more 202s, and logs a *dismissal* for each client that still waits. Only a dismissed request gets 503, and it is then gone for good. The rest go to the revived program, first and in their order.

- A repeat of a request that is kept gets 409, since 503 would say that it will not be delivered. If the revived program has taken the first try by the time of the dismissal, the repeat gets that one's reply. The first form of this mend gave it 503, which the simulator found in 2 of 1,200 seeds.
- A kept request's key is not judged again, however long the guest is held.
- A backup has the kept requests, with their random seeds. A restored guest now begins in its cluster's format, where it began in the first.
- Kept requests count as a backlog, so beyond 16 MiB of them the gateway refuses all others.

**The tests.** `Held.*`, `HaltsInTheThirdFormat.*` and `test_an_input_that_has_had_its_202_is_delivered_once_when_its_guest_is_revived`. The simulator no longer excuses a held guest for losing or reordering an acknowledged input.

**The cost.** A third kind of input in the log. A 503 in the moment of the halt takes one tick and one batch more. A request whose gateway dies before it has dismissed it is delivered on revival, as a broken connection has always allowed.
