# Sharing guests among gateways that come back

Filling up once has since been replaced by [a standing rule](sharing-guests-by-load.md).

## The problem

After the fleet lost its power, six gateways had over 120 guests each, where 20 is the average ([fleet.md](earlier-fleet-runs.md#loss-of-power)). A guest whose gateway was gone
went at once to the idlest that was up, and for a moment that was one of very few. Nothing undid it. The only balancing began at 30,000 requests/s, and a gateway on those machines
is good for 20,000. For the same reason a gateway that was added got only new guests.

We reproduced it on one machine: 120 hosts, 20 gateways and 400 guests, at 4,000 verified requests/s. The controller and the gateways were killed, and started again,
the gateways 150 ms apart. The first gateway got all 400 guests, and still had them 25 s later.

## Options

1. **Wait for each guest's own gateway.** Nobody moves. But one machine that does not come back keeps its guests down for as long as we are willing to wait.
2. **Lower the threshold of the balancing by load.** A client that waits for each reply sends at a rate that hosts can sway, and so can a pause. A guest can feel that it is moved.
   So moves would become a common event that a neighbour can cause.
3. **Keep the counts of guests even, always.** New guests go by load, which makes the counts uneven on purpose. The two rules would undo each other for ever.
4. **Limit the first, and fill up the late ones, once, when they come.**

We built only 4, and ruled out the others by argument.

## What it does

For 5 s after the first gateway is up, none is given more than twice its share, or 32 guests. So all guests serve again once half of the gateways are back,
and after 5 s whatever happens. A failure among gateways that were already up is never held back. A guest whose own gateway has registered again goes to that one.

A gateway that comes with less than half of its share is filled up, once it has stayed for 5 s. Guests are drawn by lot from the fullest gateways, 20 a second.
The half is there because every gateway has just come, to a new leader, and an election should move nobody.

The lot ignores rates, so the load is even only on average. Guests that start later mend that. It also ignores seats, so it may give a guest a gateway on the machine of one.
A guest that does not serve when its turn comes is put off, because a new gateway needs more seats to recover than the old one.
Only that guest can notice, and it has already seen its pause. No other takes its turn.

`deploy --gateway` is our advice for tenants who must not hear each other, and any balancing would have undone it. So the operator's choice is now recorded. Such a guest is never drawn,
and it goes back when its gateway does.

## The numbers

Single runs, on a machine that other work shared. No reply was wrong, lost or doubled.

| | most guests on one gateway | 20 on each after | longest stall at a client |
| --- | --- | --- | --- |
| before | 400 | never | 2.2 s |
| after | 40 | 18.6 s | 3.3 s |

The second of stall is the price: half of the gateways must be back, not one.

Then we added four gateways to the 20. They had 16 or 17 guests each within 10 s, by 69 moves. The longest stall of a guest that moved was 18 ms at the median and 54 ms at worst,
against 17 and 36 ms for those that stayed. In another run, on a busier machine, the worst of all was 160 ms.

## What we had not expected

A move is not blind to hosts, even if its cause is. A new gateway decides nothing until all three seats have answered it. With one host paused for 800 ms just as the guest moved,
a request waited 795 to 800 ms in five tries, against 25 to 45 ms with none paused. That was always so for a change of gateway. It shows a guest one host at one moment, which no neighbour chooses.
It is one more reason to move guests only when a gateway comes. Passing over guests with a slow seat would spare them the wait, but then a neighbour would decide who moves.

Filling up once was too little. The long check of the promises twice found a gateway left with 3 of 16 guests, beside another with 5. A guest that lived for a third of a second had counted
towards its share: once it had started there, and once it was drawn. Now the gateway is looked at every second for 5 s, and guests that have stopped are made up for, at most five times over.
Our first repair looked only once, after the 5 s, and the check failed again: it had stopped watching by then.
We ruled out by argument topping it up whatever the reason: a gateway that is cut off from hosts, or too busy, would be given guests and lose them again and again.

None of this has been run on the fleet.
