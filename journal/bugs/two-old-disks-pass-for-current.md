# Two old disks pass for current ones (K18)

Found by: a model's outside check of the limits that the documents admit. **It is open.**

**How it shows.** C is down, and an input is acknowledged from A and B. Both come back with copies of their disks from before it, and the gateway is lost. The guest goes on without the input.

**What narrows it.** Seats that have restarted are not enough without the third, so an input that C has is kept. And no log is adopted that is shorter than [the mark](a-short-log-lost-a-payment.md) which the gateway sent to the controllers. So it also takes a mark that reached no surviving controller, or a lost etcd.

**Why no mend exists for the rest.**

1. The gateway reaches only A and B. It must acknowledge the input, since it is promised to do so with a seat down and with no controller. Then it dies, and both disks are put back.
2. In another run no input comes, and the same three nodes lose power. The guest is promised to go on by itself.

Every node that is left holds the same bytes in both runs. So the guest goes on in the first too, and no copy of the input exists.
To notice it takes a counter that cannot be put back, or an acknowledgement that waits for a third node. Archivers are such a node only with `--archive all`: by default the first run may cut them off too. For the same reason they do not change the proof for K4, [the lying seat](a-short-log-lost-a-payment.md).

**Test.** `TwoSeatsLost.OpenBugLoseNothingToOldCopiesOfTheirDisks` is expected to fail.
