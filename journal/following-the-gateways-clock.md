# Hosts follow the gateway's clock by bounds, not by averages

## The problem

A host needs the gateway's time to know whether it is within `grace`, and when an output's tick has come. Machines'
clocks differ and drift. But whatever a host's estimate does, its outputs' timing does too, so a neighbour that
can move the estimate has a channel.

## Options

Weighed on paper:

1. **Average the round trips, as NTP does.** A neighbour that delays one direction by *d* moves the estimate by *d*/2, and
   the effect outlasts the noise.
2. **The least delay over a window.** Noise that lasts longer than the window is absorbed. A host behind a slow
   network then believes that it is on time, and proposes anchors that it cannot meet.
3. **Bounds.** No frame arrives before it was sent. So each frame down bounds the offset from below, each frame up
   bounds it from above, and the estimate moves only if it is outside them.

## The choice

Option 3: three lines, in `protocol/link_clock.h`. Noise only widens the bounds, so it moves nothing. A step or a
drift pushes the estimate out of them, and is followed within one round trip. The error is at most the fastest
one-way trip, which is the same under noise and without it.
