# A planned move lost approvals

Script: `planned-move-loses-approvals`

Found by: a model's outside check of clients and connectors.

**How it showed.** Once 16 MiB of answers had come after a move, the rest timed out.

**Cause.** Only sealing freed room, and an ended epoch seals nothing.

**Mend.** Room is kept by call, and is freed when the next gateway is given the result. That one asks only while it has room.

**Test.** `AResultThatTheNextGatewayHasTakenLeavesItsRoom`

**Cost.** Results that were handed over are kept, within the 128 MiB for former epochs.
