# Zones, and spare room in machines and zones

Scripts: `zone-loss-destroys-guests` and `no-alert-before-a-machine-is-one-too-many`. Tests: `zones_test.cpp` and `cluster.zones`.

## The problem

Placement knew machines and no zones, so the loss of a third of the machines took all three seats of 6 guests in 200. And spare room was counted for one host: ten machines at 92% raised no alert, and one machine's loss left nine guests paused.

## Zones

| choice | why |
| --- | --- |
| A start needs three zones, and a replacement only prefers them | A paused guest must not wait for a zone. A start can be refused. |
| A zone is away while most of its hosts are closed | With "while none is open", one surviving host would fill up, and then refuse every start in the cluster. |
| A host that is accused, or overdue in the lost seat's zone, ranks below a shared zone | A zone that vanishes closes no link. Its hosts stay open for 1.5 s, and would be every learner's first choice. |
| The separator spreads seats again | It already made slow, unforced moves, one at a time. |
| A Latin square is the blueprint of a small cluster in three zones | A Steiner system's triples mostly have two hosts of one zone. Nine hosts now hold nine guests, which is the most. |

## Spare room

Two ways were weighed: to count slots and budgets, or to replace every seat on paper. By estimate the second takes a millisecond for each machine, which is too much for each admission to a fleet. The first is blind to pairs of hosts, which run out first in a small cluster.
So every cluster counts, and one of up to 63 hosts tries each loss on paper as well.

**A wrong guess.** Admission and the status disagreed on two of six shapes of fleet. The trial is greedy, and the new guest, which has no id yet, was replaced first at admission and last afterwards. It is now last in both.

The count keeps an eighth more than the lost replicas, up to 16 slots, since the last free slots may be on hosts that the rule forbids. That figure is a guess.

## Measured

| | before | after |
| --- | --- | --- |
| One zone of three is lost: guests of 200 with all three seats in it | 6 | 0, and all serve within 15 s |
| Tenants start 111 guests on ten machines, and one is lost | 9 paused | 5 starts refused, none paused |

`tercet plan --hosts 6000 --machines 1000 --zones 3 --slots 16 --guests 20000 --churn 2000 --tenants 1000 --duration 2m --lose-zones 1` replaced 20,000 seats in one wave, and the rule held after each of 64,031 steps. A decision took 0.4 ms at the median, and 2.5 ms at p99.

## Room on paper was not room in fact

Admission tries a small fleet's losses on paper, with one greedy order. Real repairs come in another order, and rank hosts by more. When an unrelated change shifted the random draws, `AFleetThatTenantsFilled` lost a zone of 18 hosts, and one guest of 16 stayed paused although the status had counted a spare zone. No search for room mended it within 20 s.

To admit fewer would only have made that rarer. Now a repair in such a fleet first checks that the other lost seats can still be placed, by a bounded search that backtracks, and takes another sound host if not. So a solution that exists at the loss is kept at each step, as far as that search finds it.
