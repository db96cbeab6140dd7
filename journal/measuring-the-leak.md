# The attack is built to find a leak, not to pass

## The problem

A weak attack shows no leak. The guest's clock moves in ticks of 2 ms, the shifts that matter are tens of microseconds, and timings hang together
over many milliseconds, so the usual tests' p-values mean nothing.

## What was chosen

- **The guest's clock against the sender's.** The gaps between readings alone are nearly all zero or one tick, and would pass easily. A client can
  tell the guest when it sent, so the receiver gets that.
- **Even spacing that fits no tick**, not random arrivals. Each symbol then meets every phase of the tick equally often.
- **A decoder as well as a distance.** In a test, a stall in one reading of 200 gives a KS distance under 0.012, and over 85% decoded. The
  [one leak that we could fix](a-replacement-could-be-seen.md) looked just like that.
- **Train on the past, guess the future.** Cross-validated guesses depend on each other. These are fair coin tosses if nothing leaks, so their bounds are simple.
- **Resample symbols, not events.** On synthetic correlated noise with no leak, the textbook KS test raises an alarm in at least half of 40 runs, and
  the bound by symbols in at most 5. A test holds both figures.
- **Three verdicts.** Too little data is *open*, not a pass.

## What went wrong

- **The machine's noise swamped everything.** With other work on it and no sender at all, KS was 0.025 with a bound of 0.058, and the second copy's leak could not
  be seen (50% decoded). At real-time priority it could (71%). With that, more symbols, and bits balanced in rounds of ten so that drift cancels, no sender gives 0.002 with a bound of 0.005.
- **The first real neighbour was too weak to count.** 5,000 small requests a second were decoded at only 80% against one unprotected copy, in a short and noisy run. A host with
  32 cores hardly notices them. Large bodies, which hold up its loop and log, gave 87% with that noise, and 92% and 99% at real-time priority.
- **The control for StopWatch's rule asked for a shift in the guest's clock.** With pauses of 10 s there is none to speak of: the replica is replaced, and the rest of
  the symbol is quiet. The shift is in the replies. The control was changed to take any channel, for every sender. That went too far: under this rule the replies
  always shift, so a receiver that was blind on (a) would have passed. It asks for (a) again, except of `pause-10s`. The other eight senders meet it.
- **Trials cannot share a cluster.** One trial's sender would be another's second slow host as soon as a replica moved. They run side by side on separate clusters.
