# A fourth replica as a precaution

Tests: `sim.key-by-a-crash`, and `Standbys` in `standby_test.cpp`.

## The problem

A neighbour that crashes its host chooses when a guest with three seats pauses, and so [passed a key in three minutes](keys-by-crashes-and-starts.md). Four seats end that, at a third more of the hosts' CPU. More voters should also make a guest in debt slip less. In a model of `noisy-machines`, a fourth seat took the median reply from 146 ms to 84. In the simulator it did nothing by itself, since the seats share their gateway.

## The rule

A guest has a fourth replica until an hour after it last lost a seat, or last owed over 32 bits. That is the debt at which replies begin to wait. One late step costs 12 bits, so a limit of 16 would give most guests on real machines a fourth.

| `key-by-a-crash`, for an hour, with a spare host | bits of the key |
| --- | --- |
| Before | 128, in 2 to 3 minutes |
| Now | 9, in each of 12 fresh seeds |
| Now, if the receiver is deployed again whenever it has four seats | 9, in each of 12 more, with 113 or 114 deployments |

Where no host is spare, the attack works as before, and `sim.open-bug.key-by-a-crash` shows that. The sender rests for 4 s after each crash. No story yet crashes a second host, or the next replica's, while the fourth is being built again. What the fourth replica gains a guest in debt has not been measured.

## The choices

- **When to build it.** At once would double the copies after a lost machine, just when disks stall under them. A fixed wait of half a minute would allow 15 pauses, which may be 120 bits. So it waits a minute after the first trouble, and not at all after a second loss.
- **A new deployment must not shed it.** A tenant may deploy 85 times an hour, and two pauses of each would be a key. So the rest of the hour passes to the tenant's next guest, as debts do.
- **It is not in etcd.** A new leader gives each fourth replica that it finds another hour. It forgets a first loss, and what stopped guests have left, which gives a neighbour two more pauses for each election.
- **It leaves each host a slot.** After a lost zone every guest wants one. If they took all the room, the next repair would first have to retire a seat.
- **A guest on hosts that the operator named gets none for a debt.** The attacks that measure the bound for three seats run their receivers into debt on purpose.

## What it costs

A tenant can bring about a debt or a lost seat, and so get a fourth replica outside its quota, on one new host an hour for each guest. That is about what its ration of draws allows already.
