# Small clusters are filled after a blueprint, and look one failure ahead

## The problem

The rule says that two hosts share at most one guest, so each guest uses up three pairs of hosts. A large fleet has pairs
to spare, and the emptiest compatible hosts will do. A small one runs out of pairs, in two ways. The last free pairs
form no triangles, so guests are refused early. And a newcomer must be a stranger to all three of a guest's hosts, so
spreading guests evenly soon leaves no host that could step in.

## What was tried

All with `tercet plan`'s code, 200 stops and starts a minute, and one part switched off at a time. This was before
[vacated seats](vacating-a-dead-seat.md), which the last three columns do not use. "Survivable" is the share of
hosts whose loss leaves no guest paused; for 9 hosts it is the mean of 20 seeds, and for 21 of 10.

| choice | 21 × 10: from empty, then fewest in an hour | 600 × 10: refusals in a day | survivable: 9 hosts, 6 guests | 9 hosts, 8 guests | 21 hosts, 50 guests |
| --- | --- | --- | --- | --- | --- |
| the emptiest hosts | 64, 58 | 40,002 | 0.54 | 0.11 | 0.23 |
| and moves to make room | 64, 60 | 0 | 0.54 | 0.18 | 0.80 |
| moves and looking ahead | 61, 61 | 0 | 1.00 | 0.22 | 1.00 |
| moves and a blueprint | 70, 70 | 0 | 0.00 | 0.00 | 0.40 |
| all three | 70, 70 | 0 | 1.00 | 1.00 | 1.00 |

The blueprint is a Steiner triple system on the hosts, by Bose's or Skolem's construction. A guest that stops gives back
exactly one of its triples, so churn never wears it down. Looking ahead means taking the triple that leaves the fewest
guests without a spare host, and then one that leaves some host empty.

## The choice

All three, with the blueprint and the looking ahead only up to 63 hosts, where a set of hosts is one machine word. A decision
there takes up to 0.24 ms at p99, against 0.02 ms on 600 hosts.

## Wrong guesses

- We expected moves to repair a badly filled small cluster. They barely do: 60 against 58. A move needs a fourth host that
  is a stranger to the other three, and a nearly full small cluster has none. In the large fleet they are what keeps it full:
  5,991 moves for 290,000 starts.
- The blueprint alone made failures worse, down to no survivable loss at all. It spreads pairs as evenly as can be, which
  is just what leaves nobody a stranger.
- The first search for room always moved a replica to the emptiest host, which after one move is the host that it had
  just freed. It could not solve a case that needed two moves. Now half of its steps leave freed slots alone.
- A hard reserve of slots was dropped on paper: 600 × 10 has to hold 2,000 guests, which is every slot. The lack of spare
  room is reported instead.
