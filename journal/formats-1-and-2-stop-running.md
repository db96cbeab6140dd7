# Formats 1 and 2 stop running, but stay readable

**The problem.** They cost 63 comparisons, a second state hash that a seat could forge, seals that covered half a config, and two ways of telling a restored guest's secret. No released cluster needs to stay in them. But what 9f02c04a stored must still open whole.

## What 377a8be6 leaves

The plan was to delete both numbers, and all 28 `Since` fields. That guess was wrong.

| left behind | how we know | so |
| --- | --- | --- |
| Every log's first entry is of format 1, even in a new cluster of format 3. So are the reports on such a log. | Read in the sequencer | The `Since` fields of entries and reports stay, and so does the plain MAC of that entry. |
| A new or rebuilt etcd says format 1 for a moment. | Read in `FormatRaiser` | That number is read as 3. Only 2 is refused. |
| A host's log keeps its entries of format 2. | With real builds, an idle host's first segment was still there 50 s after the format rose. | They must decode. |
| A guest's settings keep format 2 until an upgrade, and its `first_revision` does for ever. | `clock_format` stayed 2. | The spec's `Since` fields stay, and seven questions about costs and host calls. |
| A young guest has no snapshot at all. | 9f02c04a had written none after 20 requests. | A disk is refused for a log that starts at a genesis of format 2, too. |
| Keys of format 2, and the secret in a restored guest's record | `cluster.migration` | Prints stay. A gateway copies the recorded secret into its own copy of the spec. |

## Options

| option | verdict |
| --- | --- |
| Demand `tercet upgrade` of each guest | It empties the memory of a guest that does not save, and `first_revision` stays anyway. |
| Demand a backup and a restore of each | An outage and a fork for every guest, to save seven lines. |
| Refuse a disk with any byte of format 2 | It would refuse migrated disks of idle hosts. |
| Refuse a disk with a half seal | A rebuild by 377a8be6 writes those briefly in format 3, and a host that restarted then would stay out. Such a config now counts as unsealed. |
| **Refuse only a replica that would start in format 2** | Chosen. The check runs before the log's tail is settled, so a refused disk keeps every byte. |

The status has a log's format, which rises before any snapshot does. So the documented step ends with a backup, which needs a stored snapshot on two hosts. A third that lags refuses its own disk, and does not register, so the format cannot rise past it.

## What went

The weak hash and the follower's check for forgeries; half seals and the rebuild's sole witness; reports of key seeds and the gateways' table of told ones; the marking of keys while the format rises; every `Since` field of format 2 or 3 in a replica's state; two stand-in programs.

A replica of format 3 still puts the secret in one kind of 422, since it votes with seats of 377a8be6. A gateway drops that header.

## What it costs

- A guest that was restored in format 2 loses its recorded secret if etcd is rebuilt. A repeat of a key that format 2 recorded with an unchecked token then gets 422 once tokens are checked. Nothing is carried out twice. This was read in the code, and not run.
- A disk of format 2 that turns up after the cluster has format 4 must be wiped by hand.
- CI builds 9f02c04a too: 15 CPU-minutes with a cold cache, on a busy machine.

`tests/golden/format2_keys.backup` was written by a real build of 9f02c04a, so the unit tests of old keys need no code that writes them.
