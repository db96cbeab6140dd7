# Testing real processes

The simulator checks the protocol. `tests/cluster` checks the program that ships: real sockets, TLS,
etcd, signals and files, driven from outside by the command line and HTTP.

Each fault test starts its own cluster, runs `tercet bench` against it, does harm, waits for a
condition such as "h1 has no seat", and heals. It then demands progress, a clean bench and a clean
`tercet audit`. The bench runs until the test sends it SIGUSR1, so no test guesses how long a repair
takes.

## They nearly all passed the first time

That proves little, so we checked the tests.

**`up` hid crashes.** Tests heal with `tercet up`, which starts whatever is dead. A node that broke an
invariant would have been replaced, restarted and forgiven. The harness now fails a test if any
process stops unasked. That found nothing in the real code, also under the address and
undefined-behaviour sanitizers.

**We planted the simulator's bugs in the real program.** Each was run once, against the test most
likely to see it:

| bug | result |
| --- | --- |
| acknowledge on one log | audit: 3 violations |
| release on one copy | audit: 726 violations |
| the anchor for the median | audit: 486 violations |
| the minimum, the maximum, or two different proposals | the gateway stopped itself |
| decide while a replica is down | a reply came that should not have |
| trust a seat that has restarted | the guest did not wait for the third seat |
| accept an old epoch | bench: a `seq` was given twice |
| never reread memory | **missed** |
| vote before catching up | **missed** |

The first was missed because a busy guest's flipped bit is found by other means. A test with an idle
guest was added. The second is left to the simulator.

The one failure on the first run was in the system. `status` called a guest "recovering" before its
new gateway had reported, and `recover --force` then answered that there was no need. It now waits
for the report.

## The long mixture

Three runs of 10 minutes at b05a0e3, side by side on a busy machine, with 9 hosts, 2 gateways,
2 controllers and 3 members of etcd. Up to three faults overlap.

| seed | faults | replies | wrong, lost or doubled | events audited | violations |
| --- | --- | --- | --- | --- | --- |
| 647738699 | 533 | 271,967 | 0 | 4,106,707 | 0 |
| 563324817 | 532 | 270,955 | 0 | 4,135,714 | 0 |
| 985413869 | 555 | 272,318 | 0 | 4,098,856 | 0 |

Those runs could not yet see a crash. Two more at 4732efe (before it was rebased) could, and were clean too: seeds 832924741
and 639543430, with 545 and 555 faults, and 271,565 and 270,997 replies.

Killing a process keeps the page cache, so none of this tests fsync.

## A spinner beside payments

This test first put three replicated spinners on seven hosts, and demanded that the payments' median
stay under twice the quiet one. It failed once, 45 ms against 13, on two cores of a machine with a
load average near 90.

Our guess was that the spinners' slices spoil the scheduling of the thread that also runs payments.
We tried a pool of their own, at lower priority. With the whole cluster on one shared core, the
median was 8 ms without spinners, 20 to 21 ms with them, and 15 to 16 ms with the extra pool. With
three more busy processes there it was 29 to 31 ms, against 24 to 29. That is not the main cause, so
we dropped it.

The nine spinning replicas need about one core between them, and the kernel shares a short machine
out by process, whatever the threads' priorities. On two cores, even beside six busy processes, the
median went only from 8.0 to 9.9 ms. So the test now puts one copy of a spinner on each of the three
hosts that matter. Hosts on one machine do delay each other when it runs out of cores.

## A flipped bit that was never found

The test of a busy guest failed once: after 60 s no divergence had been counted, and the replica's hashes had agreed all
along. The likely cause is that the guest overwrote the bit before anything read it. In a unit test, 4 of 130 bits spread
over its memory went that way, all within 40 KB, the size of one request. No harm is done, but a fault that 3% of the time
is no fault is a poor instrument. So when the page of an injected bit is next hashed, the bit beside it is flipped too.
The test is unchanged.

## Ports for `up`

A node must come back on its old port. The kernel's free ports are the ones that it also gives to
outgoing connections, so a stopped node's port could be taken at any time. `up` takes its ports from
below that range, and keeps them in `layout.json`. It started 600 hosts in 4.4 s and stopped them in
0.4 s, on 32 shared cores.

At first it took one unbroken run of free ports, so that no other cluster would fit in the gap that a
dead node leaves. That was not enough: with many clusters on one machine, a restart found its port
taken. Now `up` also claims blocks of ports, by links in `/tmp/tercet-ports-UID` that point to the
cluster's folder and lapse when it is deleted.
