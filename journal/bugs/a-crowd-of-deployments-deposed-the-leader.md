# A crowd of deployments deposed the leader

Tests: `module_courier_test.cpp`, `controller_link_test.cpp`, `test_crowds.py`.

[The whole fleet](../the-whole-fleet.md) had six elections with no fault. The logs gave no reason for any, and now do.

## The cause

Fifty generators each replace a guest at the same instant, every 15 or 16 s. Five elections came within 5 s of such an instant, and the sixth 4 s after another election, when all those deployments had begun again at the new leader.
The leader sends each module of 1 MB to three hosts, and let all 150 MB into its network queue at once. Its answers to heartbeats and its writes to etcd waited behind them, and a leader that answers most nodes 200 ms late [gives way](../judged-by-their-answers.md).

**A wrong guess** was the leader's CPU. Its thread was only 40 to 62% busy, though one of the machines also lost two cores to its hypervisor. A fifth of that thread went to the gateways' marks of what is saved, which we left.

## The mend

The leader starts no further upload while hosts may be asking for 8 MiB. A delivery counts for half a second at most, so hung hosts hold up nobody for longer. We rejected a fixed rate, which would be too slow for one network and too quick for the next.

On one machine, each controller's traffic was capped at 200 Mbit/s, and three bursts of fifty deployments were sent. The two builds took turns.

| | elections in the bursts of each run | bursts with a failed deployment | a whole burst, with its stops |
| --- | --- | --- | --- |
| Before | 2, 3, 2 | 4 of 9 | 8.8 to 12.4 s |
| After | 0, 0, 0 | 0 of 9 | 10.0 to 10.6 s |

## A second cause, which the new log line showed

Both builds often had an election in the cluster's first second, with no load at all: "the last answered most nodes late". A host judged the leader by its *previous* heartbeat, and the other controllers by its latest.
So after one slow moment that all three controllers had shared, such as their handshakes, most hosts reported that the leader alone was late. A host now complains only while the leader is still behind, and only to a controller that was on time for both heartbeats.
With 30 hosts on four cores, four starts of six had that election, and none of twelve afterwards. It may have had a part in the fleet's six too.

## What followed from the elections

- 37 starts failed with "the leader is at …". A command gave up 10 s after it began, even if it had spent those waiting its turn at the old leader. It now follows a new leader for two minutes.
- 43 stops were not confirmed, and said so. Those, and 18 that lagging archivers refused, are the guests that were left over.
- **No deployment hung.** Five generators' mock partners found their port still held by the previous phase, which was waiting for calls behind those archivers. The partner now takes any free port.
