# A dead host left an input's timing to two replicas

Script: `dead-host-leaves-timing-to-two`

**How it showed.** A host was killed, and a request was sent only once its port refused connections. After 7 of 24 deaths that request was delivered, timed by the other two. Commit 9f02c04a did not do that.

**The cause.** [The mend of the key by a reset](five-more-keys-through-one-host.md#by-a-reset) took a seat whose link was reset for a silent one, until its host refused the new link. A death resets links too.
A gateway dozes between ticks, so it often reads the reset just before a tick, and sealed that tick before the refusal could come.

**The options.**

| option | result |
| --- | --- |
| A reset takes the seat down, as before | 128 bits in 138 s through one host, as that page measured. |
| Nothing is decided until the seat answers on a new link | Keeps the promise. But a tick that falls in the gap seals its batch undecided, which is a slip whose tick the host chooses. Reasoned, not run alone. |
| That, and the tick waits for the answer, for up to half its length (chosen) | 0 of 24 deaths, in each of two runs. `key-by-a-reset` still gets no key. |

A seat that has not answered in 100 ms is down, so that its replacement is not put off. A host whose new link takes longer than half a tick can cause a slip by a reset, as one that crashes can.

**A relative.** [A long check](two-long-checks-on-an-idle-machine.md) saw a killed host's offers count for under 3 ms. By reading: when a socket held both a last frame and the peer's end, the frame was delivered in one turn of the loop and the end in the next, so a tick between them used the dead host's offer.
Both now come in one turn. That check has not been run again, so this is a cause and perhaps not the only one.

**The tests.** `OneLiar.LeavesNoInputsTimingToTwoWhileItHasNoLink`, `cluster.dead_host` and `sim.key-by-a-reset`.
