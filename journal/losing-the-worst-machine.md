# Losing the worst machine

## The problem

The bound of 2 s had an exception: it needed a working controller and etcd. Our tests took hosts, gateways, controllers and etcd's members one at a time, and the big fleet
kept its control plane on machines that we spared. But in a cluster of four or five machines, the one that fails may well hold all of them. That is a single fault.

`benchmarks/cluster/run machine-loss` takes six hosts, a gateway, the leading controller and etcd's leader at once. They are killed, or frozen, which like a loss of
power closes no connection. Clients waited for up to 8 s. The time went in waits that came one after another:

1. etcd elected a leader, in 1 to 2 s.
2. A call to the frozen member waited out its timeout of 2 s. So did one that a live member had passed on to the dead leader.
3. A third of the nodes had their watches on the frozen member, and learned nothing: neither who led, nor of their new replicas.
4. The new controller knew nobody. It gave every node time to dial it, which in a fleet of 700 was 4.2 s more.
5. Reports that came before it was ready were stored but not acted on, until they were repeated a second later.

## What was tried

Eight rounds of each, with the four clusters running side by side on a busy machine. The figures are the longest stall at any client in a round: least, median and most.

| | killed, s | frozen, s |
| --- | --- | --- |
| as it was (8e54b5c) | 2.2, 4.5, 4.7 | 2.6, 5.1, 8.3 |
| only etcd's election timeout cut from 1 s to 400 ms | 2.1, 2.2, 2.2 | 2.3, 3.3, 6.4 |
| only the changes below | 1.1, 1.6, 1.9 | 1.5, 1.9, 2.3 |
| **both** | 0.7, 0.7, 1.2 | 1.1, 1.2, 1.3 |

**Nodes keep a link to every controller.** A standby so judges them all along, and when it is elected it says so on those links. No node dials, and none needs etcd
to learn who leads. It costs each standby the heartbeats. A standby that has just started, or that could hear under half of the cluster, still gives the rest time.

**The leader sends what it has committed.** etcd stays the only authority: a node takes such a record only after its own first listing, and no key ever goes back.
Deletions are left to the watch. On paper we also had the leader tell a node to list again. But a gateway's listing is of every guest, and a hundred at once would swamp etcd just then.

**Calls to etcd are hedged.** A shorter timeout was the simple way, but an etcd that is merely slow would then never be heard from. Hedging can
feed an overload, so a read has one extra copy at most, a large commit waits longer, and a node that has never been answered does not hedge.
A commit whose condition fails may have been beaten by its own copy, so that outcome is reported as unknown.

The fifth wait we had not guessed. With the first four gone, a killed machine still cost 1.7 to 2.1 s, and a frozen one less.

## Seats on a machine that vanishes

The log of the 600-host run showed another wait. When a machine is destroyed its seats are at first only *slow*, and those are replaced at ten a second. Of sixty, many had not
been begun when they fell 2 s behind, so their guests paused for the whole of a build. In a cluster of 60 hosts none would be begun: six slow hosts counted as a storm.

Now a seat is replaced at once if the controller misses its host's heartbeat too, and the hosts of one machine count as one towards a storm.
The builds then have over a second before the pause even starts.

## On real machines

With 60 hosts on ten machines and 101,000 requests/s, we cut off, switched off and destroyed the machine that held both leaders. Each time the next controller
had moved that machine's guests and begun all of its 65 or so replicas within about 0.2 s of its election. The longest pause was 0.56 s.

The log of the leader that was cut off showed one more thing. It found the gateways silent one after another, and handed each one's guests to those that it had not yet given up.
It could commit none of that, but a leader that still reached etcd would have. So when most gateways fall silent together they now get 1.4 s, not 0.7.

## A replica that its host was yet to delete

Reading this code, we saw an older race. A host that is made a newcomer, given up and named again could hear of the second step after the gateway had built on its replica, and
would then delete it. That is only a wiped disk, but one that no fault had caused. No seed had shown it. A fence now names the version that made the host a newcomer, and an older residency does not answer.

## With clients that do not pipeline

Since `tercet bench` stopped pipelining, `machine-loss` often fails on a busy machine: 7 runs of 8 at a load of 35, and 2 of 4 later. All replies stop a second after the fault, and never come back.
During one such stall the generator's thread was at 97% of a core, in its retries, while every guest was serving and `curl` got its answers in 12 to 19 ms. Each try that times out after 250 ms costs a connection, and the generator never catches up.

The runs that did finish had stalls of 0.86 to 1.2 s. With `-- --pipeline 32 --connections 256`, ten rounds all finished, with 0.82 to 1.23 s. We first made that the scenario's default, and took it back,
because it also spares the gateways the storm of new connections. The generator is still to be mended.
