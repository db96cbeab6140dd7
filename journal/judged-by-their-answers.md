# Gateways and leaders are judged by their answers

Script: `mute-leader-holds-up-a-failover`. Tests: the stories `leader-out-of-reach`, `gateway-cut-from-its-hosts`, `far-gateway`, `gateway-cut-from-one-seat` and `zones-cut-apart`.

## The problem

A leader was alive if it wrote to etcd, and a gateway if the leader heard it. So a leader that reached no node paused a guest for 5 to 15 s, and a gateway that reached no host for 4 s, or for good if it was only far.

## The leader

| option | |
| --- | --- |
| It resigns sooner when it hears nobody | Not built. If the others are really gone, that costs 2 s with no leader. And it cannot see that it is far. |
| It writes into its pulse how many nodes it hears | Not built. Heartbeats go one way, so it cannot see its own answers' delay. |
| Nodes tell the other controllers that it answers late | Chosen. One stands only if most nodes reach it and not the leader, so the successor is known to be better. |

With the leader mute, deaf and both, the pause is now 0.8, 0.5 and 0.6 s. A leader that skips its own heartbeats is only short of CPU, and is not challenged.
Lateness first had to last a second. Then 3 seeds of 400 missed the 2 s, so it is half a second.

## A gateway

It pings a host that has not answered for 0.3 s, and names it to the leader 0.4 s later. Hosts now echo the gateway's clock five times a second, which gives the round trip with no more frames. The path is blamed only if the leader had a punctual heartbeat from that host after the ping.

**A wrong guess.** `same-slips` failed at one seed in 100, where two hosts were delayed and the guest changed gateway. We blamed a heartbeat that came before the ping, and closing that gap changed nothing.
What mended it: a host that wakes reports one long round trip, so the count now begins again when a host first seems far.

## What remains

A gateway with no guests has no links, so it is not known to be cut off until it is given one. Each such gateway costs about a second more.

`leader-out-of-reach` seemed to miss its 2 s in 6 seeds of 800, and we blamed the guest's rung. That was wrong. In the trace of seed 661 the reply was released after 1.04 s. But three seeds in ten draw a gateway that gives up a request after 1 s, and the story's one request is not repeated. The story now sets 10 s there, and keeps its own 2 s. All 800 seeds pass.
