# Refusing early, but not for a slow network

## The problem

A gateway refused inputs once the second-fastest replica was a second behind. With 15 hosts on two cores and more load than they could run, replies fell from 40,000/s
to 5,000/s within seven seconds. Our reading: replies came later than the clients' two seconds of patience, and their repeats became the load.

## Options

1. **A lower bound on that lag.** Dropped on paper. The lag includes the round trip, so two hosts behind a slow network would have most inputs refused, and refusing helps nothing there. A
   short stall of every disk would be refused too.
2. **Measure only the run queue**, that is, log that is saved and not yet executed, and act only if it stands: over 80 ms for half a second. Then keep it under 80 ms until it has been short for two seconds.

## The choice

Option 2, in `protocol/overload.h`. It follows the second-fastest replica, so one host cannot cause a refusal. `benchmarks/cluster/run overload` at 9541cf9:

| offered | replies/s | p99 ms |
| --- | --- | --- |
| 45,000 | 44,196 | 407 |
| 60,000 | 52,816 | 669 |
| 120,000 | 61,379 | 1,721 |

Throughput rises with the load, since batches grow. The p99 is far over the queue's 80 ms. In a run that we watched, a starved third replica fell past the 2 s bound, which pauses
delivery. One run at up to 120,000/s, on a machine that others were loading, still ended with requests unanswered after 8 s.

## When the gateway is the limit

This does nothing for a gateway that is itself out of CPU. That came later: see [a-gateway-out-of-cpu.md](a-gateway-out-of-cpu.md).
