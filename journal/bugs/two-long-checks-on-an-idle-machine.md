# Two long checks on an idle machine

`tests/promises/run.py --long --timed` ran twice at commit 1ffbece4, with fresh seeds. The two ran at once, on 16 cores each, and the machine did nothing else.
**Both failed**, on bounds of time. Neither lost or doubled an input or gave a wrong answer, and each caught all 151 forgeries. The records were not kept.

| seed | requests | faults and commands | rule | what it saw |
| --- | --- | --- | --- | --- |
| 543916456 | 3,435,863 | 851 | `stops-at-once`, three times | Requests were answered that were sent less than 3 ms after the check had seen a seat's host dead. |
| 158608185 | 3,411,097 | 846 | `quiet-hardly-waits`, three times | A quiet guest waited 0.31, 0.41 and 0.57 s beside a flood, where 0.30 is allowed. |
| | | | `short-pause`, once | A guest paused for 2.17 s when a machine with several of the cluster's nodes froze. |
| | | | `learner-kept`, once | A learner was dropped before it took a seat. |

- **`stops-at-once`.** A healthy seat [proposes in advance](../../docs/protocol.md#proposing), for the next 25 ms, and the gateway drops that offer when it sees the link close.
  In these cases the check saw the host gone 0.4 to 0.5 ms after the signal, where that takes 5 to 26 ms otherwise. Why the offers still counted was not traced. It did not happen again in 192 kills, so no test shows it.
- **`quiet-hardly-waits`** is [a known issue](quiet-guests-rested-with-a-flood.md), with a test that is expected to fail.
- **`short-pause`** was not traced, and has no test but the long check.
- **`learner-kept`.** That learner was being built for a late seat on its own machine, and was dropped when another seat died. The rule takes every learner for a replacement of the dead seat, so the rule may be at fault. It is unchanged.
