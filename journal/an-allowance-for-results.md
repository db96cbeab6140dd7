# An allowance for what a guest fetches

## The problem

Requests and outputs had an allowance of bytes. The results of calls had none. A check from outside ran three guests, each of 4 MiB and 1 MiB a second,
that kept 256 calls open for documents of 1 MiB. A variant made its calls once and then slept, so that the results piled up in its inbox.

All figures are from one shared machine of 32 cores, at a load of 25 to 45. They are of one run each, of 10 to 13 s.

| | a host wrote | its peak memory | the gateway's |
| --- | --- | --- | --- |
| before, taking the results | 1,029 MiB | 2,274 MiB | 1,961 MiB |
| before, sleeping | 879 MiB | 729 MiB | 2,363 MiB |
| now, taking the results | 14 MiB | 28 MiB | 120 MiB |
| now, sleeping | 34 MiB | 47 MiB | 126 MiB |

## Three places where results can pile up

**The log.** Results are sealed no faster than the guest's allowance. That goes by ticks and sizes alone, so no host has a say in it. Small results count too:
a guest may make 10,000 calls a second, and no rate limit covers those.

**The gateway.** Pacing alone would only move the pile there, 256 MiB for each guest. So a response of over 16 KiB is read on only while there is room for it, and stays
in its server's socket otherwise. One that fails half-way is charged as a whole, or a server whose responses are all too long would be read without limit.
What is left is the first read of each call, up to 64 KiB.

**The inbox.** At the usual 16 MiB a second, a sleeping guest would still have all 256 MiB after 16 s. We weighed these, and built only the last:

1. *Hold results back whenever requests are refused for a backlog.* That deadlocks. A server that waits for a call sets requests aside, they grow 2 s old, and only the result can end that.
2. *Have the replica drop what does not fit.* A partner's answer would be lost. And a batch is delivered earlier on some hosts than on others, so it needs a new step in virtual time.
3. *Have the guest's calls say how many results it has taken.* A guest that takes results and makes no further call would never say so.
4. *One more bit in the sample of the backlog*: over 16 MiB has not even been set aside. A guest that waits for anything never has that. The sample already takes effect on the schedule, so it shows nothing of the hosts.

With the usual allowance, a sleeping guest's host peaked at 54 MiB in 31 s.

## What is left

Nothing but their bytes and 100 µs each limits how many calls a guest makes, or how many connections those open.
