# A forced recovery threw away a live gateway's log

Script: `recover-discards-a-live-gateways-log`

Found by: a tester

**How it showed.** One seat was down while 50 inputs got their 202. Then the other two lost their disks, and the operator ran `tercet recover --force`. All 50 were lost. Without that command, the gateway would have filled the seats from its own log.

**The cause.** [An earlier mend](a-guest-that-could-not-be-recovered.md) accepted the command for any guest with at most one seat voting. It begins a new epoch, from a seat's log alone.

**The mend.** A gateway now reports whether it is *stranded*: nobody who answers has a snapshot that its log reaches, and a seat with a log answers and has synced all that it can be given. Only then is the command accepted under a live gateway.
Otherwise the refusal says what to start. A guest of an older format is refused, as at 9f02c04a.

**Tests.** `Failover.ARecoveryCanBeForcedUnderALiveGatewayOnlyIfThatIsStranded`, and `TwoSeatsLost.*` for the gateway's part.

**The cost.** A byte in each report.
