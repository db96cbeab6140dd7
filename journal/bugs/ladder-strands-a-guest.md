# One trouble of two hosts was charged many times

Scripts: `ladder-strands-a-guest`, `gateway-lost-on-a-rung` (K96)

Found by: a model's outside check of earlier bugs' scripts.

**How it showed.** Two disks were slow for 30 s, and replies still took 276 ms long after. Eight stalls of 1.8 s put a guest on the top rung, so that a lost gateway cost it 2.8 s.

**Causes.** Every 4 s the hold ended, and the guest paid 6.5 bits to climb back. And a stall of over a second was charged twice: as a late step, and as a congestion.

**Mend.** A look can be charged for either of its outcomes, as long as the guest knows beforehand which is free. So these two are now free if the trouble goes on. A guest in lasting trouble keeps its rung, and pays once, for the position of the look that ends it. That also drops the meter's wait, as the end of an overload does.
The looks share the positions of the question about congestion, so `leak_bound()` counts the same lists as before.

**Tried.** Looks up to a debt of 75 bits took one of three seeds of `noisy-machines-briefly` to 91 bits, since chance can look like lasting trouble. With a limit of 54, the mean debt of 18 seeds is 70 bits, as it was. Their replies over 0.5 s went from 0.4 to 2.2%.

A model's test of the mend found that a guest with one request a second met its trouble too late for it to count as lasting (`quiet-guest-stays-on-the-ladder`). It now has 4 s, if no output leaves meanwhile.

**Tests.** `LastingTrouble.*`, `FalseDebt.*`, `GatewayFailures.DoNotCostAHighRungAgainAfterAFewStallsOfTwoHosts`

**Still open.** Each separate stall of two hosts costs 7.5 bits or more, and that debt is true: while one is stalled, the other chooses whether the slip begins, and on which of 13 rungs it ends. A dozen still reach the top rung. To be prompt 10 s after each would allow over 1,000 bits an hour. `GatewayFailures.OpenBug*` shows it.
