# A tenant's metrics, log and manifest

**Problem.** `tenant-cannot-see-its-store-fill`: a store filled with no sign to its tenant. The log could be followed, but not resumed. A guest's settings lived in shell history.

## The fill

The operator already saw a store's fill, from the seats' progress reports. Giving that to a tenant would leak: the figure changed when the second seat's report came, which is off the schedule. The room for keys was already a voted and scheduled output, so that output now carries memory and data too, and the seats' report is gone.

Where to measure:

| tried | result |
| --- | --- |
| When the guest begins to wait | Wrong. A wait has a cost, so the output was dated past the horizon, which `Determinism.HoldsForAGuestWithTimers` caught. It also made an output at every guest's start, which left up to 108 ms after its step. |
| With each answer, and when a timer fires | Kept. Both are before the horizon. What a timer writes shows at the next timer or answer. |

It moves in steps of 1%, so a guest that only grows makes about 300 such outputs in its life.

## Metrics

One endpoint for all of a tenant's guests would make the leader ask every gateway and merge the answers. Each guest is a target of its own instead, found by service discovery, and the leader only relays. The cost is one management request for each guest and scrape.

## The log's cursor

An entry's number begins again when a name is deployed anew, so a cursor needs a tag. The guest's id would tell how many guests other tenants have deployed, so the tag is derived from its seed. A new gateway gets the log's end from the replicas, and newer lines can overtake that. A follower that skipped such a gap would lose lines that are about to arrive, so for 2 s the answer ends before a gap.

## The manifest

CLI11 can read a configuration file, but its reader is not TOML (no multi-line strings), and its errors name no line. toml++ reads the file, and each key is handed to the option of its name, so the two cannot drift apart. An upgrade keeps what the manifest leaves out. Resetting it to the default would shrink the memory of a guest whose limit was raised in an emergency.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### Why it tells nothing of hosts

The gateway counts an answer when it releases it, on the schedule, and dates it by the instant at which it is to leave. So the counts are
a summary of what the guest's clients see. The instructions are part of the voted reply. They follow from the guest's program and inputs, and the guest could count them itself.
The use of memory, data and keys is a voted output, released on the schedule. A call is counted when it is released, and its result when it is sealed.
A cut of its speed is a slip, and the guest could read it from its own clock.
Nothing here is a real duration: there is no latency, no CPU time and no lag. The simulator's stories `noisy-neighbour` and `same-slips` demand that slowed hosts leave these counts as they were.

`tercet usage` counts instructions from the guest's first reply at its present gateway, so they may show as 0 until a few more have left.

The delay in `Server-Timing` includes the wait for large bodies, and the count for calls includes their wait for the archive. `tercet status` shows the last minute's delays to a tenant with up to ten guests.
