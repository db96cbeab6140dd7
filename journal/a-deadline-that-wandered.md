# A deadline that wandered

## The problem

Within a minute, one young cluster's median reply went from 17 ms to 65 and back to 22, with only 22 late steps among all its guests.
Each guest's need is extrapolated from as few as ten steps, so one slow step in ten counts sixfold. One stall of a shared disk gives every quiet guest such a step at once, and no median over guests helps with that.

## Options

| option | why, or why not |
| --- | --- |
| Pool all steps, and take the point that one in 5,000 misses | On paper only. A pool is a mean, so one tenant's heavy guests, or one bad gateway, choose for all. Dropping the worst tenants drops the evidence too, where each has one miss or none. |
| A debt on paper for each listed deadline | On paper only. It remembers a flood for twenty minutes, and lengthens the deadline after that is over. |
| A deadline for each guest | On paper only. On noisy machines each new guest would pay some 15 slips to learn it. |
| **Keep the estimate, and let it lengthen the deadline only while budgets are being spent** | Chosen. The debt is a recorded fact, and the reports already have it. |

A tenth of the tenants must have a guest that owes 16 slips and has had 16 late steps. The deadline then grows only as far as both those guests and the median tenant need.

## What it gains by itself

`churn`, for 30 s on a quiet machine of 32 cores, one run each:

| | deadline, ms | p50 | p99 | slips |
| --- | --- | --- | --- | --- |
| before | 17 | 20.9 | 27.9 | 70 late steps and 200 new deadlines |
| after | 12 | 17.6 | 25.8 | 51 late steps |

`sales` and `lost-hosts` stayed at 12 ms with either.

## What it costs

A cluster whose machines do need more finds that out after half a minute, and not ten seconds. Its busy guests then owe a quarter of their budgets.
The estimate still says when to shorten, and it still errs long.
