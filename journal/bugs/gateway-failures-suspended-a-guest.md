# Failures of gateways suspended an honest guest

Script: `failures-suspend-a-guest`

Found by: the audit of commit 9f02c04a

**How it showed.** A guest's gateway was killed and started again every two seconds or so. After the 38th time the guest was suspended, for 23 s. The long check of the promises met pauses of up to 100 s.

**The cause.** Each change of gateway was charged as two slips, which no rung absorbs. Yet the budget is there to bound what hosts can signal, and the bound already left out when a gateway fails.

**The mend.** What no host or tenant can bring about is *excused*: it is counted by its kind, but adds no debt. The controller knows why it begins an epoch, and says so in the assignment, from format 3.

| excused | charged as before |
| --- | --- |
| A gateway that died, froze or lost power, or that an operator stops | A gateway that hosts have deposed, or that cannot reach them |
| `tercet move` | A move to even out loads, which tenants make, and any other new epoch |
| With those, the first resumption, and the late medians of batches that the last gateway left undecided | A resumption that outlasts the top rung, and every later slip |
| The clock's jump after the gateway has itself been frozen for over 0.2 s | Any other jump |

So while no gateway fails, hosts still have at most the budget's slips to signal with.

**Tests.** `GatewayFailures*`, `Failover.ANewEpochIsExcusedOnlyIfNoHostCanHaveBroughtItAbout` and `test_no_number_of_moves_and_lost_gateways_suspends_a_guest`.

**The cost.** A field in etcd. Hosts can shape when an excused resumption ends, so each failure of a gateway may tell up to two slips' worth, 40 bits, and the budget does not limit how often gateways fail.

**Not explained.** One run of the script saw 7.6 s of silence with no suspension, while a second cluster shared its cores. Two later runs had 0.2 s.
