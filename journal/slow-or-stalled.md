# Slow or stalled

Two faults had one cause. After one slow request and the loss of a host, a guest stayed paused while newcomer after newcomer was given up.
And a Go module of 9 MB was often moved from hosts that "did not start it": 27 times in 20 deployments on two cores.

A host said nothing while it fetched or loaded a module, or ran one long stretch of the log. Five limits then guessed at the silence: the newcomer's
[earned time](giving-up-a-newcomer.md), 1 s of silence and 10 s in all at the gateway, and 3 s and 4 s at the controller, which also had two kinds of back-off.

## What a host should report

The hard part is that a long build on a good host and a short one on a host with 5% of its processor look alike from outside. The first must be kept for
a minute if need be. The second must be left within a second, or the guest's pause is over 2 s.

1. **A heartbeat.** A starved host sends it too.
2. **Instructions run.** The slow request was 40 million loads that miss the cache. It runs at a few percent of the usual rate on the best of hosts, just as an
   ordinary guest does on a starved one. And wabt reads a module in one call, with nothing to count.
3. **Processor time given to the replica.** It needs no idea of what the work should cost, and the kernel can tell it in the middle of a job.

We built only 3. A quarter of a core keeps a replica alive. `CatchUpMonitor` is now the only judge, and the controller's limits and back-offs are gone.
The rule of 1 s of silence stayed, because silence now does mean a lost host. [The protocol](../docs/protocol.md#how-a-replica-joins) has the whole rule.

Work alone would keep a replica that can never catch up, so past its first target it must gain on the guest. And it would throw away 20 s of replay for a hiccup
of one, so the time that a replica may hold in hand grows with the work that would be lost.

| simulated, 200 seeds each | failed before | after |
| --- | --- | --- |
| `slow-request` | 98 | 0 |
| `slow-chaos` | 12 | 0 |
| `learner-starves` | 0 | 0 |

On real processes the slow request now needs one newcomer, and the guest served again after 11 s.

Our first version forgot that a seat had been down as soon as its host reported work. A unit test of a seat with a stuck disk caught that: it was then
only stalled, and a stalled seat cannot be vacated. Now a seat that has failed is down again whenever it stalls.

## With no death

A request of about 13 s cost six newcomers before, whether no node failed, the gateway did, or all restarted. With the new judge the last two cost none, and the first
cost one: a healthy seat finished 150 ms after the others, which is about 1% of the work, and was called slow. The allowed lag is now also a quarter of what
the work took the second-fastest replica. On a machine with far more work than cores, a seat was still replaced in two runs of five.
The bound of 2 s is unchanged, so a seat that is 10% slower at a request of 25 s is still down for a moment.

## Where a Go module's second goes

On one host, with the machine's load at about 50 on 32 cores, in milliseconds:

| fetch from etcd | hash | screen | wabt builds its tree | validate | translate | free the tree | snapshot |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 to 380 | 10 to 20 | 50 to 100 | 510 to 730 | 120 to 190 | 180 to 260 | 75 | 30 |

We expected the fetch to be waiting for round trips, and the snapshot to matter. Neither was so for this guest.

| tried | result | kept |
| --- | --- | --- |
| Three chunks in flight | 230 to 565 ms, against 229 to 530 | no |
| Freeing each function's tree once it is translated | 668 and 849 ms of processor time, against 710 and 849 | no |
| Also growing the heap 64 MiB at a time | 597 and 716 ms | no: the setting is the whole process's, and keeps memory |
| Fetching the snapshot while the module loads | Too little to see here. A large guest's transfer no longer adds to the load | yes |

So the load is no faster. Most of it is building, walking and freeing wabt's tree, and the real gain would be to translate straight from the bytes.

| the two versions side by side, on the same busy machine | before | after |
| --- | --- | --- |
| 20 deployments | 1.7 to 4.5 s, 4 seats moved | 2.2 to 3.3 s, none |
| 20 deployments on two cores | 2.0 to 5.8 s, 19 seats moved | 2.5 to 4.3 s, none |
| 8 killed hosts | pauses of 1.1 to 1.7 s | 1.2 to 1.6 s |

With the first newcomer on a host at 5%, the Go guest paused for 4.2 s before and 4.4 s after. Our guess is that such a host still fetches at about the 4 MB a second
that earns it time, and is found out only when the load begins.

The later version also admits modules in a child process, and waits for the guest's start-up before it answers.

## What 100,000 seeds then found

The monitor starts no clock while no replica is ready, since nothing then says that another host would do better. Seed 76355 had a guest whose only snapshot was on a
seat that had been vacated for a learner. That host was back, but was sent nothing. The learner could never stall, so it was never given up, and the guest waited for ever.
The old fixed limit had hidden this. The controller now neither vacates such a seat nor leaves it vacated while no seat votes.
