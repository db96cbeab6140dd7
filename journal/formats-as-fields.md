# A format is a field

## The problem

Links, files and records each had a version, and a node refused any other. So any change meant a second cluster. The hard part is the replicated state: three replicas hash it, so they must change its encoding at the same point of the log.

## Where the format lives

| option | why not, or why |
| --- | --- |
| Each link agrees on a version | A host and a gateway could then use what the guest's other hosts cannot read. An entry travels on to other nodes, and into snapshots. |
| Each frame says its format, and a node uses the highest that it has seen | One broken host could push a gateway into a format that the old nodes lack. And a new gateway that still spoke the old format would copy a recovered entry without its new fields. |
| One global for the process | The simulator has every node in one process. |
| **The struct's first field** | An entry keeps its format wherever it is copied, and the log needed no change. Hosts need not know the cluster's format at all: they answer in that of their last entry. |

The cluster's format reaches a gateway in each guest's assignment. That rewrites every guest's record, which we first took for a cost. It is the pacing that we needed anyway, since each guest then writes a snapshot.

## Two formats for one guest

A guest's state must move to the new format, or its old files would have to be read for ever. Its clock's costs must not. So the log has one format, which rises, and the spec another, which only an upgrade changes.

Our first engine took the later of its snapshot's format and its spec's when it was opened. A guest that was upgraded before its log was raised would then have differed from a replica restored a moment later. The spec's format now counts only at genesis.

## The change that proves it

No release had needed a new format yet, so we made three small real changes as format 2. A count of crashes is new in the snapshot, in a host's frames and in a gateway's reports. Random bytes cost more, which can only make the clock safer.

A flag that makes a node claim less than it knows would have been the easy test, but such a node would still read the new format if it came too early. So the tests link a second program whose decoder refuses it.

## Not done

The costs of instructions are compiled into a module's translation, which guests share. We did not build a translation for each format, since there is no second table of costs to test it with.
