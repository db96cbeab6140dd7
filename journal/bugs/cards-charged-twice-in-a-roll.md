# Cards charged twice in a roll

One roll from 377a8be6 charged four cards twice. That release sends every open call again after a change of gateway, but the mix of two releases might have added a way of its own.

A cluster of that release took 100 orders a second, for three banks, of which two ignore `Idempotency-Key`. Some nodes were given the new build, and the guest then left its gateway. One run each, on a busy machine:

| from | to | how | cards charged twice |
| --- | --- | --- | --- |
| old | old, with no new node at all | SIGTERM, SIGKILL, `move` | 10, 23, 9 |
| new | old | SIGTERM | 10 |
| old | old, chosen by a new leader though a new gateway was up | SIGTERM | 10 |
| old | new | SIGTERM, SIGKILL, `move` | 0, 0, 0 |
| new | new, on old hosts | SIGTERM | 0 |

So only the release of the gateway that takes the guest matters. The leader now gives a guest that may call to a new gateway if there is one, and never rebalances it onto an old one.

The first gateway to restart has no new one to leave its guests to. The leader could keep them paused until it is back, but cannot know that it will be. So the operator adds a new gateway first.
