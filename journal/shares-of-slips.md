# Shares of slips

A guest's budget of slips bounds what it can learn. But a tenant can stop a guest and deploy another in tens of milliseconds, and each
came with a full budget. So the budget had to belong to the tenant. One budget for all of its guests would let an attacker on one guest's hosts
push the others up the ladder, and would need gateways to share a counter. We gave each tenant a fixed number of shares, one for each guest that it may run.
There was no quota of guests before, so this brought one.

## Which share a new guest takes

Each deployment costs three slips: its start, the time until it is answered, and its stop. These were weighed on paper, and only the last was built.

| the new guest takes | what ordinary churn does |
| --- | --- |
| The share of its namesake, or the one that was freed last | A test that redeploys one guest spends one share, however large the quota. At a burst of 128 it is on the ladder after 43 turns. |
| A new share whenever the free ones owe something | Nothing, but then there is no bound. |
| The free share that owes least | It is spread over the whole quota. |

The first looks stricter, and is not. An attacker picks other names, so the tenant's bound is the sum over all its shares under any rule.
The price of the last is that a guest that is redeployed while its tenant has a clean share does start on rung 0.

With a tenant's token and the default quota, `tercet bench --churn 240` made 80 starts in 20 s. None failed, and 82 of the 100 shares were left with a small debt.
With a quota of one and a burst of 128, a loop of deployments and stops went like this:

| deployment | 43 | 44 | 45 | 46 | 47 | 48 |
| --- | --- | --- | --- | --- | --- | --- |
| its rung | 0 | 2 | 5 | 8 | 11 | refused: "wait 76 s" |

So a guest is never born suspended, but with a tiny quota it can be born slow. We thought of refusing every deployment that would start above rung 0.
That would keep a tenant whose guest is under attack from deploying a fix for minutes.

The default quota of 100 is a guess at what breaks nobody, and it makes a tenant's bound 87 bit/s. That is the honest sum, and `tercet status` prints it.

## Keeping the debt

etcd holds durations, not dates, because a calendar that jumps forward would forgive everything. The leader pays them off by its monotonic clock and
rewrites them once a minute. A new leader starts from the record, so a tenant can pay for a minute twice, and never too little.

Gateways used to report once a second. A guest can slip dozens of times in that, and be stopped before the report. So a slip now sets off a report at once.
A stop still does not wait for a last one, since then its length would tell of the gateway, and a dead gateway would hold it up.

## Counting slips from the deployment

`rebuilds` is written to etcd whenever it rises. The same for slips would write every guest's record after each stall of a gateway, which is
the worst moment. The log already carried the debt in every entry, so it carries the count too, and etcd is not involved.
The first cluster test of that failed with 1 slip after a move where there had been 2. The log was right: the controller overwrote the total with the epoch's count two lines later.
