# A shorter path

## The problem

On ten machines with round trips of 1 to 2 ms, the *first* copy of a reply took 5.6 ms at the median (9deb3af, 60 hosts, about six busy links each). The cluster's deadline is a multiple of such times, so each
wasted millisecond is paid for nearly twice. A host wasted them in three ways. It waited 0.3 ms for each busy link, up to 2 ms, even when all frames had come. A frame that came a millisecond after that wait began another.
And it ran its guests only after the sync.

## What a host does now

- A tick's first frame waits until the other busy links have spoken, and for 0.5 ms at most. There is one wait in a tick. The loop dozes while several frames are missing, and stays awake for a single one.
- If its guests are likely to need 0.3 ms together, by their last plans, it runs them during the sync. The follower holds all that comes of such a plan until its entries are synced, so two copies still prove that an input is saved.
  A replica is one plan ahead of its disk at most, and no plan mixes synced entries with unsynced ones.

## How long to gather

One machine has neither the network nor the spread of ten gateways, so we ranked the rules in a small model. **Its times are guesses**, chosen so that the old rule comes near 5.6 ms: six frames spread over 1.5 ms,
0.85 ms each way with jitter, a sync of 1.5 ms, and 0.12 ms of running for each frame.

| in the model | first copy, ms | second | syncs in a tick |
| --- | --- | --- | --- |
| as it was | 5.62 | 6.10 | 1.17 |
| the same, and running during the sync | 4.90 | 5.36 | 1.17 |
| and waiting only for the expected frames, up to 1.5 ms | 4.37 | 4.86 | 1.35 |
| **up to 0.5 ms** | 4.05 | 4.99 | 2.16 |
| not waiting at all | 4.23 | 5.06 | 2.49 |

So a short wait still pays: without one, the first frame takes the disk and the other five wait out its sync. With syncs of 0.5 and 1 ms the chosen rule gained 1.5 to 1.8 ms.

Then real clusters, side by side on one machine of 32 cores with a load of 50 to 80, in runs of 6 s. One had 13 hosts, 7 gateways and 7,000 requests/s. The other had everyday traffic, 15 hosts and two gateways.
The ratios are replies per CPU-second, against the old rule at the same moment. There the first copy took 3.2 to 4.0 ms under the old rule.

| | 7 gateways | everyday | first copy sooner by, ms |
| --- | --- | --- | --- |
| awake for each frame, and always running during the sync | 0.87, 0.87, 0.90 | 0.87, 0.85 | 0.2 to 0.4 |
| the same, and never running during the sync | 0.92, 0.92, 0.94 | 0.92, 0.94 | 0.2 to 0.4 |
| **as built** | 0.96, 0.94 | 0.94, 0.95 | 0.2 to 0.4 |
| the same, but dozing through the last frame too | 0.97, 0.95 | 1.01, 0.98 | 0.1 to 0.2 |
| as built, but waiting up to 1 ms | 1.03, 1.05 | 0.96, 1.01 | 0.2 to 0.4 |

On one machine a limit of 1 ms is the better one. We chose 0.5 ms for the sake of separate machines, on the model's word alone. [It has since become 1.5 ms](stalls-that-come-after-minutes.md#a-sync-for-each-tick-and-not-two).

**A wrong guess: running during the sync is free.** The loop lends its thread to one job, so doing two at once wakes a second thread. That cost 5 to 7% of all CPU, and gained nothing that we could see where a turn's guests have little to do.
Hence the threshold. It made no difference which of the two jobs had the loop's thread. We did not try running a batch's first slice on the loop itself, which would hold up the start of the sync.

**What the simulator found.** We held the outputs, but recorded `Delivered` when the plan was made. In one seed of 1,500 a host lost power between the two, a new gateway put another entry in that place, and the audit saw a batch skipped.
An audit takes a delivery to be on the disk, so that record is held too.

It catches three planted bugs of this kind. It missed two more, in 3,000 and 5,000 seeds: to keep the held outcomes of a replica that starts over, and to accept them at an earlier entry's sync.
Only the unit tests `FollowerAheadOfItsDisk.*` look for those.

## The date of a copy

The kernel stamps a read with the arrival of its newest bytes. A gateway that dozed until a deadline gave that date to all the frames of a link, some of which had come 3 ms before. So the measured deadline depended on the deadline.

To wake for each frame would cost the gateway its doze. The least transit ever seen would hide the network's jitter, which a deadline has to cover. So an older frame is dated by its host's `sent_at`, plus the transit of the last frame
that the kernel did date. It is never dated before the gateway last found the socket empty, so a host that lies about `sent_at` cannot hide a copy that was looked for and missed.
