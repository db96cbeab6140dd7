# A gateway that was cut from the hosts

Scripts: `guests-bounce-between-cut-off-gateways`, `deploy-hangs-on-a-gateway-cut-from-the-hosts`, `gateway-cut-from-the-spares-keeps-a-paused-guest` and `gateway-cut-from-its-hosts-pauses-too-long`

Found by: a tester

In each case a gateway lost its path to hosts, but not to the controller. No data was lost.

## Mended: guests were passed between two such gateways

**How it showed.** Two of three gateways were cut off. Three guests went from one to the other every 3 to 4 s, for as long as that lasted. A gateway that was stopping also handed its guests to one that was cut off.

**The cause.** A gateway that has just lost its guests is the lightest, and only the rebalancer knew why it had lost them.

**The mend.** `Health` remembers that for 20 s, or until the gateway restarts. Every choice of a gateway prefers one that was not cut off. A guest that is taken from one of its tenant's own gateways goes to a shared one before it goes to another that was cut off.

**Test.** `sim.two-gateways-cut-from-the-hosts`.

## Mended: a guest did not start, or stayed paused

**How it showed.** A new guest was put on such a gateway, and the controller blamed host after host for over 30 s. And a guest whose gateway reached two of its seats and no other host stayed paused, though another gateway reached all.

**The cause.** A gateway was judged only by seats, and only 3 s into an epoch. Each try at a start is a new epoch, and a learner is no seat.

**The mend.** `Health` also notes which hosts a gateway has called down since the guest last served. The guest is handed over if two of those were up, the first was missed 3 s ago, and no replica is being built.
It must be starting, or have two seats that vote, so that the next gateway can get its log. It does not go to a gateway that was cut off itself, since it may be that none reaches those hosts.

**Tests.** `sim.start-on-a-cut-gateway` and `sim.gateway-cut-from-the-spares`.

**The cost** of both. A gateway whose path has been mended is still the last choice for 20 s, and one that is still cut off then gets guests again, which each wait 3 to 4 s. Two hosts that no gateway reaches can cost a paused guest one change of gateway for each that there is.

## Mended: the first mend remembered too long

Scripts: `one-partition-piles-guests-on-one-gateway` and `mended-gateway-is-refused-a-paused-guest`. Another tester found both.

The memory was of ten minutes, and of gateways that had all been cut off only the earliest could be chosen. So after one short partition every new guest went to one gateway, and a paused guest was refused a gateway that was well again.
It is now 20 s, and load decides among those. `sim.mended-gateway` shows the second case.

## The pause was over 2 s

This was [mended later](../judged-by-their-answers.md).

A gateway that reaches none of a guest's hosts keeps it for about 4 s. Lag is measured from the second-fastest seat, so seats that fall silent together are down only when their links are closed, after 3 to 3.5 s. The controller then wants a later heartbeat from each host.
The pause is longer if the next gateway is cut off too and that is not yet known, or if the gateway still reaches two seats.

To close links sooner would turn each stall of a second into the loss of all sessions. A mend needs quicker pings, and a new field by which a gateway reports unanswered ones. It was designed, and not tried for lack of time.
`sim.open-bug.gateway-cut-from-its-hosts` shows the pause, and is expected to fail.
