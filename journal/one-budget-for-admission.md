# One budget for admission

Scripts: `overload-makes-all-wait`, `retried-bursts-keep-a-limit`

## The problem

Five parts judged a guest's overload: `Throttle`, `CapacityMeter`, `BurstWatch`, `Overload` and `BacklogJudge`. A guest whose own queue stood was refused on and off by samples 100 ms apart, so one open sample let in every retry that was waiting.
The acquirer in Go, at 300 a second on four busy cores, finished 2,211 of 14,351 payments. And a cut's size followed the second-fastest seat's pace, which one host can choose when another is slow.

## Options

| | outcome |
| --- | --- |
| Let the replica answer 503 to what has waited too long | Dropped on paper. It is exact and public, but a saved input would not be delivered. |
| A window of untaken requests, and a line at the gateway | Dropped on paper. It needs a new message, and exceptions for pauses, upgrades and 202s. |
| Learn the hosts' capacity only from late steps | Dropped on paper, at 13 bits a probe. It came back for guests in debt. |
| Count the bucket in instructions | Dropped on paper. A guest with work in the background would be starved by it. |
| One bucket of requests, with the least of three rates | Chosen. [The manual](../docs/network.md#overload) has the rule. |

`BacklogJudge` remains as a sign that feeds it. The parts that guard a gateway's own CPU, and the request brake, were not merged.

## In exact time

Hosts, or a guest's clock, that can run about 190 requests a second:

| | served/s | p99, ms |
| --- | --- | --- |
| Hosts, offered 570 | 170 | 149 |
| The same in bursts, 500 ms apart | 37 | 157 |
| The clock, offered 380 | 198 | 153 |
| The clock, offered 1,900 | 199 | 148 |
| A first burst of 1,900 for that clock | 317 of them | 1,609 |

Nothing was refused in the second after the clock's load fell. Retried bursts drain, since strictness ends before `Retry-After` does.

## The leak meter made it far worse

Seven guests had hosts that shared one core, and were offered 7,000 a second by `tercet bench`. They owed 17 to 35 bits after 2 s, since each rung that the growing queue met was a late step. After 10 s and five or six cuts they owed 62 to 80. When the load had gone, their p50 was 1 s.

| tried | bits |
| --- | --- |
| Skip to 512 ms in a surge, hold over the drain, and probe slowly once anything is owed | 31 to 73 after 16 s, on real processes. It also let a debt of under 32 bits show, which `same-refusals` caught. |
| In debt, ask nothing, and cut after late steps with a period of 64 s | 63 to 80 after five minutes, in `MeteredOverload` |
| With a period of 256 s, and a pause for the whole queue | 31 to 42 after 20 s, and 41 to 56 after five minutes. It served 60 to 92%, at 128 to 512 ms. |

No rule kept it under 32, so a lift also waives the wait until the next charge. The bound counts only on the wait at 80 bits, which is never waived. The price is a guest that is cut for minutes, and a wait that can come back.

## Two expected failures that still fail

- **First bursts on hosts 40 times slower than the clock.** That test lets in 44 of a first burst of 285, and its neighbour demands all of a first burst of 142. Nothing public tells them apart before the hosts have run some. Trying 16 requests first would do, but would refuse on a measure of 84 ms, which any stall can fake.
- **A gateway that runs for 31 ms in every 231.** Its guest no longer climbs above rung 1. But a request needs the gateway twice, a deadline apart, and with reactions of up to 20 ms both seldom fit one turn. So its p90 is 431 ms, and only shorter stalls would help.

## The acquirer on starved cores

Every node, the clients and the mocks shared four cores of a machine with a load of 53. None of 37,916 payments was wrong.

| | bits owed | outcome |
| --- | --- | --- |
| Go, 300/s | 84 | Half were unfinished. These two Go runs also had a bug of ours: closed connections still counted against a server's limit. |
| Go, 450/s, on hosts that compile | 69 | 152 of 17,280 were unfinished. |
| TypeScript, 200/s | 85 | All finished. It was steady at a p99 of 626 ms until the upgrade, and then most were refused at first. |

## On an idle machine

[A later entry](admission-whatever-is-owed.md) has the figures for the ledgers and the acquirer. The budget works where the guest's clock is the limit, and not where its hosts are.

`overload-makes-all-wait` failed three times: 728 to 827 served a second, a p99 of 2.6 to 3.7 s, and the core 48 to 53% busy. Only its last condition held, with a p50 of 18 ms before and 18 to 20 after, at 44 to 76 bits owed.
Its generator got answers to only 83 to 95% of its requests. On a busy machine, against a server that did nothing, it reported a p99 of 5.1 s. We did not repeat that control on the idle one.

Our guess for the acquirer, not traced: Go and JavaScript take about twice the real time that their clock counts, so any backlog looks like full hosts. The cut is then a share of a load that retries have inflated, and in debt its limit hardly grows. The slow growth saves bits, and may be the worse harm.
