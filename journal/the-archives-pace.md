# Following the archive's pace

## The problem

A guest whose archivers were slow served everything and nothing in turn, though [a window](what-kept-an-overload-going.md#slow-archivers) was meant to prevent that. The window's test had archivers that confirm every 50 ms, and real ones do not.

We ran `dense --scale 0.1 -- --overload`, which offers 20,000 requests a second, on five cores of a busy machine. The kernel limited the three archivers' writes to 61% of their entries' bytes. So the limit was 12,200 replies a second. Each row is one run, unless it lists two, and includes the rows above it.

| | replies a second | thousands in each second, once refusals had begun | longest lag, s |
| --- | --- | --- | --- |
| The window, with samples of 2 s | 8,270 | 0 to 20 | 12.8 |
| A rate in its place, and no second write | 11,859; 11,148 | 2 to 22 | 12.9; 13.8 |
| An archiver is sent 0.25 s of work at a time | 11,711 | 10 to 13 | 4.4 |
| It is sent 1 s of work | 11,640 | 8 to 16 | 8.3 |
| **It is sent 0.5 s of work, and the rate changes more gently** | 11,785 | 10 to 13 | 6.2 |

Refusals are given as the request arrives. We did not time them at the client.

## What made a slow disk slower

- **A backlog was written twice.** Each closing, and each change beside entries, copied all waiting batches into the journal. That brought the next closing sooner. In `dense` the journals went from 30 MB/s to 200. Now the journal's commit syncs the guest's own file, if four large batches or more are waiting.
- **Snapshots were renewed regardless.** They add up to a quarter to the writes. An archiver that has taken over 100 ms to confirm in the last 2 s now lets a log grow four times as long first. The limit of ten minutes on a replay stands.

## Why a rate was not enough

An archiver confirms all that it has of a guest at once, and a closing waits for all guests. With 16 MiB of each guest in hand, it was silent for five seconds at a time, and no estimate of its speed could be good. So the backlog now waits at the gateway, which also ended the bursts of 40 MB that made the gateway shed load.

A quarter of a second was smoothest, but it starved archivers that are slow to answer and not slow to write. With one commit a second they got a fifth of what they could take. Half a second and one message more lets them take about 4 MB/s of each guest, by our reckoning. Until an archiver has shown a speed, it is sent 16 MiB as before.

The limit is the archive's speed, times a root of the ratio between 2 s of work and what is waiting. A square root served 34.8% in the first seconds of the test with archivers at half speed, which demands 35. The cube root cuts less, and takes longer to work a backlog off.

The price is that entries which wait at a gateway are not on their way to the archive. A site that is lost while its archivers are slow loses the whole lag, which stays within the promised 10 s.

## What stands in the way

**A disk that is too slow for the hosts' logs is still a cliff for clients that try again after 2 s.** `dense --scale 0.75 -- --overload` writes 860 MB/s, of which the hosts write 520. On a calm machine the disk took that for 36 s, and then fell to between 440 and 490. The gateways went from 5 cores to 12, and the run failed with requests that were never answered. With no code, `--scale 0.5` kept 43,329 replies a second, at a p99 of 17 s.

The pace acts only after 2.5 s, and then keeps the disk busy. Meanwhile the hosts' syncs are slow, and guests slip 40 to 70 times a second. The leak meter then holds replies for 2 s, and the client repeats each request, often by another gateway. Admission hears of the hosts' disks only once the log is a second behind.

Two small runs show that. Hosts and archivers together were limited to 80 MB/s, which allows 14,000 of the 20,000 requests a second at 5,700 bytes each. Some writes seem to escape that limit. The second run also had that day's other changes to hosts and gateways.

| a client's try lasts | outcome |
| --- | --- |
| 2 s | The run failed, with 400,000 requests unanswered. |
| 15 s, as the manual advises | 15,572 replies a second, with a p50 of 2,121 ms and a p99 of 2,414. The rest were refused, and the lag stayed under 5 s. |
