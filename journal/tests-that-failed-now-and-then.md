# Tests that failed now and then

CI once failed because a unit test left a worker using its dead stack. So we read every unit test that has real threads or sockets, and repeated those suites,
about ten copies at once on two cores, in the release build and under both sanitizers. No other test used a dead stack. These were found:

| test | how often | cause | mended by |
| --- | --- | --- | --- |
| `ACallDoesNotWaitForAMemberThatHasFrozen` | 6 of about 100 runs | **A bug in the system.** A read of etcd had two copies in all. If one went to a frozen member and the other was refused during the election, the read waited out its timeout. | A copy that fails makes room for another, at a member that holds none. `HedgedCallTest` shows the bug every time. |
| `Bench.*` | 3 of about 20, sanitized | The load had no end until the fake gateway had seen 600 requests. A starved process fell ever further behind. | A load of a fixed size. |
| Various, of HTTP, the bench and etcd | 5 of about 1,800 | A server got a connection that its test had not made, or etcd did not start. Tests dialled ports that they had given up, and gave etcd ports that others could take first. That these were the causes is inferred. | They dial a port that nobody is given, and each test's etcd has a loopback address of its own. |
| `CallbacksNeverOverlap...` | up to 84 s | It made work without limit, and each yield cost a whole slice. | A fixed amount of work, all done before the test ends. |
| `APauseStopsTheLoop...`, `ReceiveTime.*` | by reading | The pause could fall between two readings of the clock. The kernel was given 50 ms to begin stamping. | One reading; waiting for a stamp. |

Afterwards the same suites passed 1,572 runs of 1,572, of which 229 were of etcd.

## The relay between etcd's members

The relay found the owner of each new connection in `/proc/net/tcp`. Other tests leave so many sockets that reading it took up to 1.1 s, which once cost etcd its quorum.
Parsing it faster did not remove the cause, since the kernel must still walk the whole table. Now the relay asks for the one socket, by `sock_diag`.

| lingering sockets | reading the table | asking for one |
| --- | --- | --- |
| 64,000 | 144 ms | 0.15 ms |
| 95,000 | 199 ms | 0.15 ms |
| 256,000 | 533 ms | 0.21 ms |

These are medians of 15 lookups, on a busy machine. With the largest table the test was run once with each relay, side by side: it failed with the old and passed with the new.

## A host that registered twice

`test_with_a_second_seats_key_it_could` failed 3 runs of 96. It changes a host's address in etcd, and the host changed it back. The host had lost the answer to its first registration, so half a second later it wrote its record again.
A node that finds its own incarnation in etcd now takes that for its answer. The test is as it was, and passed 200 runs of 200.
