# Proposals go through the gateway

## The problem

Three seats must agree on a median for every batch. The brief has them tell each other. We send the proposals to the
gateway, and the decision rides in its next entry. That is one hop more, and the decision waits for a turn: up to 6 ms for a
quiet guest. Is the detour worth it?

## What was built

Commit `c6f7d86` has both sides in one binary, and `TERCET_PROPOSALS` picks the route. The next commit removes it.

- **gateway**: as in [docs/protocol.md](../docs/protocol.md).
- **direct**: a seat sends each synced proposal to the two other seats, in one frame for each pair of hosts. It takes the
  median itself, logs it, and syncs at once. Only then may its replica have the batch. The gateway seals no entry for the sake of
  a decision, and learns that inputs are saved from the frame that brings the outputs. No decision waits for a turn, so a
  quiet guest's delay falls from 10 ms to 4.
- **thrifty**: the same, but a decision waits to share the next entry's sync, and the delays are the gateway's. This tells
  the cost of the messages from that of the syncs.

## Figures

`TERCET_PROPOSALS=direct benchmarks/cluster/run light --seconds 8` and so on, at that commit, over loopback with TLS and fsync.
The rows of a table were run in turn, three times over. Every reply of those 42 runs was right, and none was refused.

The 32 cores and the one disk were shared with other work. The last column is the load average before each run, which includes
our own previous run. Trust CPU time more than p99. Messages, syncs and microseconds of CPU are per request, and are the median
of the three runs. One trial of each route on the busy load came first and is not in the tables: 12,240 replies per CPU-second
through the gateway, 7,365 direct and 8,257 thrifty, with a p99 of 9.0, 19.7 and 10.5 ms.

**Uneven** (`light`): 30 hosts, 100 guests, 20,000 requests/s, with bursts.

| route | replies per CPU-second | p50, ms | p99, ms | messages | syncs | hosts, µs | gateways, µs | machine's load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 5,088 / 4,691 / 4,623 | 15.6 / 16.0 / 16.0 | 19.7 / 21.2 / 21.4 | 1.41 | 0.46 | 162 | 49 | 8 / 14 / 19 |
| direct | 3,301 / 2,865 / 3,191 | 9.5 / 10.1 / 10.1 | 13.7 / 17.0 / 17.2 | 3.03 | 0.75 | 268 | 44 | 11 / 15 / 22 |
| thrifty | 3,450 / 3,035 / 3,218 | 15.6 / 16.7 / 15.9 | 19.9 / 32.2 / 21.8 | 2.96 | 0.43 | 263 | 46 | 11 / 19 / 22 |
| gateway `--quiet-tick 4ms` | 4,493 / 3,866 / 3,947 | 10.8 / 11.2 / 11.2 | 34.8 / 24.3 / 38.1 | 1.85 | 0.54 | 195 | 56 | 13 / 20 / 25 |
| gateway `--quiet-tick 2ms` | 3,548 / 3,173 / 3,235 | 8.1 / 8.7 / 8.8 | 25.8 / 32.2 / 26.6 | 2.69 | 0.77 | 242 | 65 | 10 / 21 / 23 |

**Busy** (`four-busy`): 9 hosts, 4 guests at 5,000 requests/s each.

| route | replies per CPU-second | p50, ms | p99, ms | messages | syncs | hosts, µs | gateways, µs | machine's load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 12,421 / 9,034 / 10,151 | 7.9 / 8.1 / 8.0 | 28.5 / 16.5 / 11.7 | 0.59 | 0.20 | 70 | 27 | 9 / 23 / 25 |
| direct | 7,650 / 6,446 / 7,105 | 7.9 / 8.1 / 7.9 | 9.7 / 11.2 / 9.8 | 0.99 | 0.45 | 114 | 25 | 7 / 22 / 25 |
| thrifty | 8,470 / 7,504 / 7,884 | 8.0 / 8.0 / 8.0 | 10.4 / 12.1 / 15.6 | 0.99 | 0.20 | 100 | 26 | 6 / 22 / 23 |
| gateway `--delay 2ms` | 10,609 / 10,189 / 10,716 | 6.1 / 6.0 / 6.0 | 11.0 / 10.1 / 9.3 | 0.60 | 0.20 | 68 | 25 | 9 / 20 / 20 |
| direct `--delay 2ms` | 7,558 / 6,417 / 6,966 | 6.1 / 6.0 / 5.9 | 10.3 / 9.3 / 10.8 | 0.98 | 0.44 | 117 | 25 | 11 / 18 / 19 |

**Busy, with 1 ms injected into each hop** (`four-far`), since a hop is nearly free on loopback.

| route | replies per CPU-second | p50, ms | p99, ms | messages | syncs | hosts, µs | gateways, µs | machine's load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| gateway | 9,058 / 8,510 / 8,387 | 10.1 / 10.0 / 10.0 | 23.9 / 12.1 / 12.0 | 0.60 | 0.20 | 89 | 27 | 14 / 8 / 5 |
| direct | 5,773 / 5,779 / 5,406 | 10.0 / 10.0 / 10.0 | 11.3 / 11.3 / 11.3 | 0.99 | 0.45 | 147 | 25 | 11 / 7 / 5 |
| gateway `--delay 2ms` | 9,598 / 9,892 / 9,842 | 8.6 / 8.5 / 8.6 | 12.7 / 16.8 / 13.0 | 0.60 | 0.20 | 74 | 26 | 10 / 7 / 5 |
| direct `--delay 2ms` | 5,647 / 5,700 / 5,855 | 8.0 / 8.1 / 8.0 | 9.5 / 9.6 / 9.7 | 1.00 | 0.45 | 149 | 24 | 8 / 6 / 4 |

## What it says

- **The gateway is cheaper in every round.** With the same flags it gave 1.4 to 1.6 times the replies per CPU-second of the direct
  route on the uneven load, and 1.4 to 1.7 times on the busy ones.
- **The messages cost more than the second sync.** The thrifty route saves all the extra syncs. That wins back a third of
  the hosts' extra CPU on the busy load, and almost none on the uneven one.
- **Frames between hosts cannot be shared.** A busy batch takes 9 frames through the gateway: three each of entries, proposals
  and outputs. Directly it takes 12, of which 6 go between hosts. Two guests have at most one host in common, so each of those serves one
  guest, while a gateway's frame serves every guest that it has on that host.
- **The direct route has the better latency for quiet guests**, by 6 ms at p50 and 4 to 6 ms at p99. The gateway can buy most of
  the median back with `--quiet-tick 4ms`, and is still 1.2 to 1.4 times as efficient. It did not buy the tail back: its p99 was then 24 to
  38 ms, against 14 to 17. We did not find out why.
- **For busy guests the saved hop hardly shows.** We expected that only the direct route could use a delay of 2 ms. On loopback
  both could. With 1 ms hops it gained 0.5 ms at p50, and 3 to 7 ms at p99. Its p99 was the lower one in most busy pairs.

## What the variant would still need

It has only the failure-free path. It survives no restart, broken link or replacement, and neither the simulator nor
`tercet audit` nor `tercet leak` was run on it. So its figures leave out the cost of these:

- **Agreement on who proposes.** During a swap, two seats could take medians of different threes. The gateway settles that by
  being the only one to decide.
- **Recovery of decisions.** They are in no common log. A restarted seat, a newcomer and a new gateway must get them from the
  seats, one of which may have an old disk.
- **Real links between hosts**: fenced by epoch, reopened, bounded, and with proposals checked and sent again.
- **A prompt 202.** News that an input is saved comes with the outputs, after the 202 is due. Sending it sooner costs three more
  frames a batch.

## The choice

Proposals stay with the gateway. The goal is replies per CPU-second with p99 within 25 ms, and at its defaults the gateway
met that p99 in all three uneven runs, for about two thirds of the CPU. It also keeps one log and one decider. The price is 6 ms
for a quiet guest, which leaves it little room under 25 ms on a slower network.
