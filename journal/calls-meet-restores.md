# Where calls meet restores

Clients, sibling guests and mock banks kept records on real clusters, among kills, moves and restores. The figures are from a busy machine.

## A lost site lost calls between guests

In five losses of a site, 14 of about 306 orders were answered 200 by the caller and were missing from the callee. A call's result is archived at once, and a request only four times a second.
With `--archive all` none was lost, but that is not the default. So a reply to a sibling now always waits for the archive. The same run then lost none of about 319. Each such call waits for the archive a second time. Other guests' replies pay for one test of a flag.

## A call was given up while its callee moved

The 2 s of patience for a name ran from the call's start, so a callee that was unlisted for 0.2 s ended every older call as unknown. Now they run from when it is missed, and a call that was sent to it waits for its restore.
The first mend had every call that *may* have arrived wait. The story `siblings` failed on half of its seeds: a new gateway's inherited call waited 60 s for a guest that had never existed.

## 50,000 inherited calls froze every gateway

A continuation never served, and the leader passed it from one silent gateway to the next. `perf` had 87% in the iterator of `TimerQueue::fire_due`, which began again after each firing, and so passed over all timers that had been set again in the past. It now goes on from where it was.

## A move lost the results of calls that had queued

With 50,000 calls open, up to 9,457 that the bank had charged ended as unknown after a plain move.
The wrong guess was that an overloaded link had been given up. Waiting longer and asking more seldom still left 8,950, and both changes were dropped.
A trace showed that the former gateway answered promptly, and knew nothing. The backlog had shortened each call's timeout in place, and gateways know a call by its checksum. The time used now travels beside the call. Three runs then had all 50,000 results, each call sent once.
