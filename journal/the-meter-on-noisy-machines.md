# The meter on noisy machines

## The problem

In [the whole fleet](the-whole-fleet.md) the meter delayed 1,374 of 2,576 honest guests, 37 of them by 2 s. Its records showed two things.

- The debt went by gateway. Behind the best gateways the median guest owed nothing, and behind the worse half about 70 bits.
- A charged slip costs about 12 bits, but the waits from 64 ms to 2,048 lay between 66 and 80. So one stall carried a guest that needed 128 ms to the top.

The story `noisy-machines` reproduces that. So does a replay of 1.8 million recorded steps with their times tripled: its median guest has a p50 of 196 ms and a p99 of 324, where the fleet's guests on rung 5 had 203 and 333.

## What no design can do

A guest whose copies really come a second apart looks just like an attacked one, so the top rung must stay. And 128 bits an hour are about ten charged slips, so any design must wait until misses are that rare. It can only avoid waiting longer than that.

## Options

These are replays, in a model with no congestion and no late medians. Each cell has the median guest's p50 and p99 in ms, and the share of all time spent on a wait of 512 ms or more. Unless a row says otherwise, 60 bits an hour are paid off.

| design | as recorded, deadline 26 | tripled, 60 | five times, 76 |
| --- | --- | --- | --- |
| No meter | 34, 34 | 68, 68 | |
| The old ladder | 42, 66, 3% | 196, 324, 17% | 340, 1,108, 49% |
| Old, and a try is put off until any of the gateway's hosts has been heard | 42, 66, 3% | 196, 324, 17% | |
| Old, and the wait follows the need | 42, 50, 3% | 132, 324, 26% | |
| Wide bands for 128, 256 and 512 ms, alone | 42, 98, 0% | 196, 196, 8% | 340, 340, 8% |
| **Wide bands, and the wait follows the need** | 42, 50, 0% | 132, 132, 9% | 212, 340, 9% |
| The same at 48 bits an hour | 42, 50, 1% | 132, 132, 9% | 340, 340, 11% |
| The same at 40 | 46, 50, 2% | 132, 132, 9% | 340, 340, 13% |
| Similar bands, and the need halves each calm minute | 290, 290, 4% | 324, 324, 17% | 340, 340, 20% |

- **Excusing the gateway's stalls gained nothing.** A try that finds no copy is free already. To excuse one that finds one would give a free bit to whoever can stall a gateway, so we only tried putting tries off.
- **Descending sooner is the worst.** Each descent into the same noise costs another slip.
- **Following the need is harmful alone**, since it spends bits on low rungs and leaves no room above.
- **A longer deadline for the cluster** only renames the wait: 21 ms gave 45 and 45, and 26 ms gave 42 and 50.
- **A shorter hold** for a lone charged slip changed no p99, and sometimes doubled the time on 512 ms.
- **A fourth seat** was not tried, since it shares the gateway.

## Why it tells no more than is charged

The bound counts lists of charges, and needs two things. Nothing may be seen that the list does not determine: the need is the rung after the last charged try, which the list names. And charges must stop beyond some debt: the top rung still follows from the debt alone.
So the need does not have to be in the log, and a new gateway forgets it.

## Before and after

| `noisy-machines`, 12 seeds of ten minutes, at 60 bits an hour | before | after |
| --- | --- | --- |
| p50, ms | 146 to 593 | 146 to 336 |
| p99, ms | 596 to 2,132 | 339 to 341 |
| Replies over 0.5 s | 24 to 66% | under 0.8% |
| The meter's longest wait, ms | 512 to 2,048 | 256 |

At the final 45 bits an hour those figures are the same, but one seed touched 512 ms. Over a whole hour five of eight seeds did, three of them for 6 to 16% of their replies. None went higher.

On a tenth of the fleet, at 60 bits an hour, no guest passed 256 ms in 200 s. But 148 of 261 still had some wait, and the median p99 was 64 ms against 34 at once.

On real processes we failed to reproduce the harm. Two clusters of 15 hosts and 24 guests shared four cores for 330 s with 40 processes that spun in bursts. Those stalled all nodes at once, which is free, so no guest owed over 42 bits.
The p50 was 93 ms before and 108 after, and the p99 800 and 724, in one run. The p50 is worse because a deadline of 76 ms no longer stands in for a wait that a try has shown to be needed.

## Attacks on it

`key-by-the-prices` uses a Huffman code over the position and length of a slip, spends on rung 0, and keeps the burst and one long last slip for the end. It gets 0.8 bits for each that is charged.
At 60 bits an hour it got **128 to 134** in eight seeds. So the rate is now 45, and it gets 114 to 122 in 20. A perfect code could get a few more, and the bound does not rule out 128.

`key-by-starts` goes round the meter. A start waits for all three hosts, and a client that calls at once times it far more finely than the API's answer does. It gets a key in 16 minutes, in all of 11 seeds. The story is told when the guest is ready, where a real client would keep calling.
That is open. A coarse grid for the first tick would still leave a bit for each of 85 starts an hour, and charging those would delay tenants that deploy often. A start also forgets the count of close answers, which we did not exploit.

### Attacks that had gone deaf

Four attacks got no bits, which looked like the meter's success. In fact they no longer worked. Their spies walked an array of 1 MiB, which fits [the wider model of the cache](a-wider-cache.md), so their work made no host late.
With 2 MiB, three of them get 30 to 55 bits in an hour. `key-by-overruns` listens for a slowdown that no longer exists.

## Tests that the meter had eased

| test | now |
| --- | --- |
| `key-in-a-rush`, `key-through-two-hosts`: 256 bits | These show that the attacks work. The meter charges two hosts too, so the rush got 117 to 189 in four seeds. `key-in-a-rush-of-three` demands the 256. |
| The brief attacks, too short to reach 128 bits | None may get more than was charged, and one lucky digit. |
| Receivers that got a fourth seat | That is a violation. |
| The gate's attacker, with stalls of 4 s | It is back. Without suspension it is allowed a slip for each rung, and two for each outage. Another holds any one host to the charges that the bound counts. |
| Two `Promises` on the median | The last median must be late again, unless a charged guest's rung covers the delay. |
| `TwoHostsAreSlow`: over 50 late medians | A guest that owes 16 bits has none, and real time cannot wait for it to pay. `OncePaidOffLetTwoSlowDisksMoveTheMedianAgain` demands them in simulated time. |
| `dawdle` with four seats | All seats but the dawdler's must vote. |
| A sibling's debt | Bits belong to a share, and the tenant's bound is the sum of its shares. `NoOrderOfDeploymentsShedsADebtOfBits` checks that sum. |
| `no-hurried-descent` | Its five forgeries were of holds of 250 ms for each slip owed, which are gone. It now checks the hold of 4 s, with a forgery. |
