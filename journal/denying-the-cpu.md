# Slowing one host of many on a machine

## The problem

`tercet inject --cpu` must really take the CPU from a host, at any point in any of its threads. The timing attack switches
it on and off every 100 to 200 ms, on one host of many that share a machine. If the others felt it, the attack would
measure the machine and not the design.

## Options

Weighed on paper:

1. **Sleep in the loop.** It stops only where it is convenient, so it proves nothing.
2. **Spinning threads.** With idle cores they slow nobody, and without them they slow everybody.
3. **A cgroup quota.** It needs root, and `tercet up` must work without.
4. **`SIGSTOP` and `SIGCONT` from a helper process.** The kernel stops every thread where it is, and nobody else pays.

## The choice

Option 4, in `net/cpu_denial.cpp`. A `fork()` for each switch would copy every guest's page tables, and make each page
fault again afterwards, which is a disturbance of its own. So the helper is a `clone()` that shares our memory but is not
one of our threads, and a stop does not reach it.

The helper is asked to end, never killed: a kill just after its `SIGSTOP` would leave the host stopped for good.

It is not the same as contention. It leaves caches warm, and it comes in whole blocks of 19 ms in every 20.

## A cut is silence

Closing a link would tell the peer at once, which is the easy case. So a cut holds bytes in order, as TCP does while it
retransmits. It holds back dialling too, and even a close, until it ends.
