# When to give up a newcomer

In the [600-host run](across-machines.md) four guests paused for over 2 s. In the two that we traced, the newcomer was the trouble. Our tests had
killed newcomers, but had never had one that lives and gets nowhere. The figures here are simulated time.

## One that answers and does nothing

A newcomer had 4 s, whatever it did with them, and though the promise is 2. The story `newcomer-stalls` cuts it off from the hosts
that could give it a snapshot. All 100 seeds failed, with pauses of up to about 4 s.

1. **A shorter limit while the guest is paused.** A guest of 64 MiB on a slow disk would be started over again and again.
2. **Give it up when nothing has moved for a while.** A host that takes one piece every half second would be kept.
3. **Let it earn its time.** It starts with 600 ms, and more for a large module. It earns a second for every 4 MB that it receives, and for every
   second of the guest's life that it replays, and holds at most one in hand. When that runs out, the gateway calls it slow.

We chose 3. The gateway could not see a snapshot arrive, so a seat's standing now says how much has. A slow newcomer is given up
as soon as there is another host, and also while the seat is only slow: that is the time in which the pause can still be avoided.
All 100 seeds pass. A snapshot of 64 MiB that takes 2.5 s to come is never called slow.

The rule can be wrong, as when every host is starved at once. So from the third newcomer on, the controller waits longer each time.

## One that cannot be reached

The gateway waited 400 ms for its answer, and the controller 400 more. Three such newcomers in a row made a pause of 2.5 s
(`newcomers-unreachable`). The second wait is now skipped for the first two.

Several in a row is no bad luck. A machine that was cut off has lost its replicas, so its hosts are the emptiest, and the controller
hears them well. A newcomer that fails now makes its whole machine the last choice for a minute.

## One that is far away

We believed that a log fed 128 KiB for each report could never catch up with 3 MB a second over a round trip of 150 ms. That was
wrong. Every new entry brought a helping too, and such a newcomer was ready in 0.39 s. The slow case was the opposite one, where the clients
of a paused guest wait and send nothing: 1.2 s for 6 MB. Now each tick brings a helping, and it takes 0.39 s as well.
Helpings are [as small as before](a-replacement-could-be-seen.md).

## One that was not needed

711 of that run's 1,162 replacements were of guests that no fault had touched. A bare probe had seen several of one machine's paths stop together, for up to
1 s. To a gateway on that machine, each of those hosts seems slow.

Waiting longer for every slow seat would have given a real neighbour that time too. Instead the controller compares gateways. When one complains of three machines,
and no other gateway complains of those, it waits 1 s instead of 50 ms. That leaves 850 ms to build before the seat is down. One slow
machine, or two, is left as quickly as before.

This does not help when the stalled machine is the host's. That looks the same as a noisy neighbour, and should. We do not know how the 711 divide between the two.

The limits on this page were later [replaced by one judge](slow-or-stalled.md), which also counts processor time.
