# One successor for a final backup

The file of `stop --backup` said that it lacked nothing before the guest was gone, and nothing recorded its use. Four reproductions lost payments or charged twice.

Only the last option was built. The others were reasoned, and nothing was timed.

| option | verdict |
| --- | --- |
| Mark the file first, and unmark it after a refusal | A command that is killed leaves a false mark. |
| Repeat the stop until the guest is gone | Another command may have released it and stopped it later. |
| Have the leader make the whole move | The file must be on the tenant's disk before the deletion, so the command stays a party. |
| Rewrite the file when it is continued | It would cover other clusters, but not copies or read-only files, and a restore that writes to a backup is a surprise. |
| Mark the file after the stop, and record its state's hash with the deletion | Chosen. The record settles a lost answer, and names the one successor. |

A first guess was to clear the holder with every change of the spec. But the backup's own snapshot lets the leader drop retired modules, which would have refused a stop soon after any upgrade.

A note beside the file was added later, for other clusters. It leaves the backup as it is, and misses only copies.
