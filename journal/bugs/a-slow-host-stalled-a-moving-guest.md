# One slow host stalled a guest that changed gateway

Script: `slow-host-stalls-a-moving-guest`

Found by: the audit of commit 9f02c04a

**How it showed.** With one host 150 ms away, or with its disk a second slow, a planned move stalled the guest for 0.8 to 1.3 s, which its own clock showed. The same move cost another guest 50 ms.

**The cause.** A new gateway decided nothing until all three seats were admitted, since it could not tell a slow seat from one that is down.

**The mend.** A gateway that hands a guest over says that [its whole log is saved](a-short-log-lost-a-payment.md), and that every seat votes. If the next finds just that log, it need not wait for the third seat.
It takes that seat for slow, as the last gateway would have, so two equal proposals decide a batch. The seat counts for nothing until it is admitted.
It is down as soon as its session or its link fails, a median has waited 0.9 s for it, or 2 s have passed.

After a gateway's failure nobody can vouch for the seats, so there a silent one still pauses delivery.

**Tests.** `Handovers.*` and `RecoveryTest.DoesNotWaitAfterACleanHandover`.

**The cost.** A guest that is ready to move gets no time until the move is made or given up, where its timers used to run on. That is milliseconds, or 1.5 s if etcd is lost just then. It needs format 3.
