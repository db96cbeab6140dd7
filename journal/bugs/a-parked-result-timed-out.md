# A call that had succeeded timed out, because its result was parked

Script: `parked-result-times-out-in-go`

Found by: a tester

**How it showed.** The example `checkout-go` asked its issuer, with a timeout of 2 s. One of its three hosts was killed, the issuer approved after 0.3 s, and the host came back 4 s later. The client got 502 for good, and the card was charged.

**The cause.** The result was [parked](outputs-stop-while-an-input-waits.md), and the guest's clock ran on past its own timeout. Before inputs were parked, the clock stood at the result's anchor.

**The mend.** A result is never parked. Its batch recalls whatever is, and nothing more is parked until it has been decided. So the guest stops there, and takes the result at the time at which it came.
A guest that has parked all it may still takes a result, and what is recalled counts against the log's bound.

| another way | why not |
| --- | --- |
| Have the SDKs wait for a result that is overdue. | It does nothing for guests that are deployed, or for their own timers. |
| Stop the clock only at the call's own timeout. | A guest may give up sooner than it has told its gateway to. |

**Tests.** `ParkingOfACallingGuest.*`.

**The cost, which is an open bug.** From the first result on, a guest with a seat down is as it was at 9f02c04a: its later outputs wait for a third replica, and it cannot be backed up.
No design avoids both. A host sees only that a timer is due while a result waits that two seats may not time. If the timer is that call's timeout it must not fire, and if it is for some other output it must. The wrong answer is the worse of the two.
That is `sim.open-bug.outputs-behind-a-result`.

It stands though the SDKs now [wait for a result that is overdue](a-pause-used-up-a-calls-timeout.md). Take two guests that each make a call, set a timer for 2 s, and wait. At the timer one sends a report, and the other tells its client that the call has failed.
Until then they ask the same of their host, and at the timer each makes an output. The first must run on, and the second must not. Nor can either be given the result, since only two seats have proposed its time.

| another way | why not |
| --- | --- |
| Park the results of calls that an SDK makes. | A guest on an SDK may race its own timer too. And a deadline that two calls share would pass, so that an order is authorised and never captured. Today both get the right answer. |
| Let a guest declare that it does neither. | That is a new promise by the tenant, and leaves every other guest as it is. |
| Run the timer both with and without the result, and release what is the same. | Each further result doubles the runs, and a guest whose report counts its results would still be silent. |

A call that is made in such a pause had [a like fault](a-pause-used-up-a-calls-timeout.md).
