# Sharing guests by load

## The problem

Three mechanisms moved guests between gateways. A gateway that came was [filled up once](sharing-guests-among-gateways.md), by count. Guests that stopped just afterwards were made up for,
up to five times, which was a repair of the first. And the busiest gateway shed load to the idlest, with no limit on how often one guest moved. New guests went by a fourth measure.
So a gateway whose guests had stopped stayed empty, one with three busy guests could be filled up after an election, and a neighbour could bounce a guest about every few seconds.

## Options

We built only the last, and ruled out the others by argument.

1. **Keep the gateways even, always.** Keeping tenants apart makes them uneven on purpose, and with 200 starts and stops a minute the moves would never end.
2. **Weigh each guest as 50 plus its requests a second.** Then one guest at 2,000/s is worth 41 idle ones, though no gateway feels it. A neighbour could move dozens of quiet guests at no cost.
3. **Weigh each guest as one, plus one for each 1,000 requests/s.** Among 500 guests a gateway, 50,000 requests/s would then be a tenth more, and nothing would be shed.
4. **Weigh a gateway by its guests or by its requests, whichever is the larger part of a share.** A share of requests is at least 15,000/s, so light loads change nothing.

## What it does

[placement.md](../docs/placement.md#gateways) has the rule. It begins far from the share and ends at it, so that small changes move nobody. It asks no longer why a gateway is short, and so it needs no
list of the guests that were counted, and no limit on refills. New guests go by the same weight, so the two do not undo each other.

Two objections to a standing rule had decided against it before. A gateway that is cut off from hosts would be given guests again and again: now it is given none after it has lost one.
And an election would move guests: a new leader waits 3 s, until it has measured the rates.

## What a neighbour can say through moves

Filling used to be blind to rates and seats, so that no neighbour had a say in it. Shedding never was. Now a neighbour has a say in both, and the bound comes from a rest instead: a guest is moved once in 10 minutes at most.
Suppose that the neighbour chooses the moment to the controller's tick of 25 ms, and the gateway among 24. A move is then worth log2(*e* x 24,001) + log2(24) = 21 bits, or 0.035 bit/s. That is calculated, not measured.
The moves are slips, so the guest's own bound counts their moments already, and they take a twentieth of its default refill.

The rest does not hold against a gateway that has come since the last move, or a rolling restart would leave the last gateways empty. A new leader forgets it. A tenant who can make gateways or
controllers fail gets more from the failures than from these moves.

In `gateway_rebalancer_test.cpp` a neighbour floods whichever gateway a guest is on, for 25 minutes. The guest moves three times.

## What it does not do

Load is the number of requests, not their size or cost, and 30,000/s counts as busy whatever a gateway's cores. If the operator pins most guests to one gateway, the others
always seem short, and are kept even more strictly than is useful. None of this has been run on the fleet.
