# No key is forgotten early

[The history](key-history.md) dropped its oldest keys at its limit. At 5,000 requests/s, a key that is no UUIDv7 became new again after 18 minutes of its 24 hours. To keep a day of them would take 432 million fingerprints, or 8.6 GB on each host. So a full guest now refuses new ones.

## UUIDv7s must not push them out

Both kinds shared one queue, and UUIDv7s must work at any rate. Only the last of these was built.

| option | why not |
| --- | --- |
| No UUIDv7 enters the history | One that was never delivered would get 410 after a minute at the top rate, and not after 18, in every guest. |
| Two queues | A sixth memory and a second index, and up to twice the room for placement to count. |
| Move ordinary keys to the back when their turn comes | With 99% of them, each UUIDv7 moves a hundred. |
| **No UUIDv7 enters while it holds an ordinary key** | Chosen. Only guests with both kinds get the shorter window, which fails by refusing. It needs no new state. |

Runs that format 3 filled with both kinds look like runs of UUIDv7s. At first they were dropped as such, since to keep them would refuse every ordinary key of a busy guest for a day after the upgrade. That was wrong: it carried a repeat out again to spare a refusal.
The state and the backup now record which runs are known to hold only UUIDv7s, and all others are kept. A million of their keys take none of the guest's room, so a history that format 3 filled leaves room for 1,300,000 ordinary keys on the first day.
Exempting all of them would have doubled the history's memory beyond what placement counts.

## A 202 must not hide the refusal

A gateway acknowledges an input before any replica judges its key. So it stops doing that for ordinary keys at 90%. The input records whether it may have had a 202, and such inputs have a reserve of a million keys.

The gateway learns the fill from a voted output, which leaves on the schedule. Replicas' progress reports were the easier way, but the moment at which 202s stop would then have shown the hosts' pace.
For that reason a tenant's status does not have it either, though it did at first: a host's trouble makes the gateway report at once, and a tenant could watch its own figure for that. The tenant gets a line in its log.

## What was run

One guest with the default limits took ordinary keys at about 28,000 a second until it was full, after 192 s. Its first key then got 410, a new one 503 and a UUIDv7 200. A host's peak was 145 MiB.
A backup and a restore took 13 s together, and gave the same three answers. `tercet upgrade --key-lifetime` took 0.6 s, and new keys worked at once. That was one run, on a busy machine.

The simulator's story is `tokens-and-full-keys`. The receiver of `tercet leak` was our only load on a guest with ordinary keys, and now sends UUIDv7s.

## Details

A full guest takes a quarter more keys, up to 524,288, from addresses that have lately brought a gateway under 1/64 of its room.

A 202 would hide the refusal of a key. So a request with `Prefer: respond-async` waits for its reply if its key is ordinary and the guest's room is 90% full, or if its key is a UUIDv7 that is over a minute from the guest's wall clock.
