# Nothing gets ahead of the archive

## The problem

A lost site may lose the last second of replies, and a stop none. But the log alone replays nothing: an archiver also needs a snapshot and the modules, which it fetches from hosts afterwards.
A restored guest replied meanwhile. A `stop` and a second restore then went on from the guest before it, and said nothing. The same gap opened after a deployment, in an upgrade, and after archivers had been down or were added.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| A new guest | It takes no input until a quorum can replay it. `deploy` and `restore` return only then. | Holding its replies, as `--archive all` does: each start would cost slips, and end on a high rung. |
| Where that fact lives | In the log: `ArchiveStage::kAwaited`, in the byte that said whether there were archivers. | In the gateway alone, a change of gateway would forget it. In etcd, it is one more write for each start. |
| A guest that runs, whose archivers start again from a snapshot | It serves on. Its hosts have the data. | Pausing it: after an outage of archivers, 2,000 guests would wait for eight fetches at a time. |
| A stop | Fence, and then ask the archivers whether they have that epoch to its end. The gateway says what its end was when it lets go. If they lack it, give the guest back, let them catch up, and fence again. | Going by the gateway's last report, which is always a little old, and says nothing if the gateway has just died. |
| A stop while archivers are down | Refused after 10 s, unless `--force`. | Stopping, and refusing the restore: by then the data is gone. |

## What the simulator found

The story `stop-and-restore` has a planted bug for each of the three waits.

- **An archiver could stop following a gateway for good.** After a power cut it read a link that the gateway had given up, later than the new one. That took the session and closed, while the new link still answered pings. It now closes the link that loses a session.
- Its own stories began before `deploy` would have returned, so a noisy host that supplied the module shifted a guest's first input, in 25 of 100 seeds. They now wait as the command does. A start already waited for all three seats, so its time was never hidden from one host.
