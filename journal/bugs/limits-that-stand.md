# Limits that stand

Found by: the audit of commit 9f02c04a.

These were known at that commit. **They are open.** Only the third has had [a mend, in part](quiet-guests-rested-with-a-flood.md).

| how it shows | the cause | the test |
| --- | --- | --- |
| By default an output leaves at its deadline, and not when its second copy arrives. | The brief's two promises conflict, and the one on timing comes first. | `test_an_output_leaves_when_its_second_copy_arrives`, which is expected to fail. |
| A neighbour on the same gateway got 8.5 bit/s. On noisy machines, one host gets about 200 bits an hour in a model. | The bound [leaves out the gateway's machine](../../docs/schedule.md#what-it-leaves-out). One host decides a slip whenever another is late by chance. | None. |
| Beside a flood, a quiet guest can wait over 0.3 s. | [A gateway with almost no CPU](../a-gateway-that-stalls.md) is late in all that it does. | `quiet-hardly-waits`, in the long check of the promises, fails now and then. |
| At [the whole fleet's last run](../earlier-fleet-runs.md), eight guests paused for over 2 s. | It has not run with the present defaults. | None. |
