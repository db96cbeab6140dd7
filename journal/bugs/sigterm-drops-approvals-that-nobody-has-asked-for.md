# A gateway that stopped dropped approvals and replies

Scripts: `sigterm-drops-approvals-that-nobody-has-asked-for`, `sigterm-on-slow-disks-fails-open-payments` (K99)

Found by: a model's check of clients' records against the promises.

**How it showed.** With a seat or the archive away, a gateway left after 8 s with its bank's approvals. With a seat down or slow disks, its slow requests got 504.

**Cause.** It waited only 8 s for its successor's first question. And the successor took claims of replies only after a clean handover.

**Mend.** It stays for the minute while it alone knows of a call whose guest has another gateway. The last gateway stays as long for the calls that it has sent, and logs their results. So does one whose guests nobody has taken after 3 s. The assignment says that the last gateway is leaving, and claims are then taken. When former epochs' results pass their bound, the largest record goes, and not another guest's older one.

**Test.** `test_*_stays_for_a_slow_call*`, `test_a_gateway_that_stops_stays_for_a_successor_that_lacks_a_seat`, `KeepOnesApprovalBesideTheOthersDownloads`

**Cost.** Such a stop can take a minute. The last gateway refuses its calling guests' requests meanwhile.
