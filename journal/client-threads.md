# Client threads

## The problem

At 1633007 a gateway was one thread, which saturated at 25,000 to 30,000 requests/s without pipelining. The same thread read the hosts' copies and answered 404s, so a 404's time showed when a copy came, at 1.7 bit/s, and
how busy a neighbour was, at 3.0. And it woke for nearly every request and every frame.

All figures here are from one machine of 32 cores that others kept at a load average of 40 to 90. Each is one short run. They steered the work, and are no results.

## Guests on threads, or connections on threads

The first plan was a whole gateway on each thread, with guests shared out by load. We dropped it on paper. A connection can ask for any guest, and under HTTP/2 or behind a proxy it does, so requests would cross between threads anyway.
A guest would have to move when its load changed, which is just when a flash sale can least afford it. Each thread would need its own links, so hosts would get more and smaller frames. And a client's thread would still read copies.

So connections belong to threads, and one core thread has all the guests. Its price is a ceiling. At 25,000 requests/s the core thread took 8.0 microseconds a request and the client threads 21, of which about 70% was the kernel's.
At 47,000 on one core it was 5.3 and 15. So the core thread is 26 to 28% of the work, and one gateway can use about 3.6 cores.

## Dozing

A request is dated by the kernel, and is not needed before its tick. So nothing is lost by not waking for it. We considered a second epoll set for sockets that can wait, and `SO_RCVLOWAT` on links. Both need every layer to say which
of its sockets are which. Instead the whole loop dozes on a futex, which another thread can end, and whoever needs round trips holds a `Vigil`. A socket that moves bulk ends the dozing by itself, or a megabyte would need several ticks.

Each guest still has its own place in the tick, and so its own wake-up. One place for the whole gateway would have saved about nine wake-ups a tick on everyday traffic. But a tenant with two guests could subtract the draw, and see the shift bare.

We first filled a thread at 512 connections. The everyday load then had 551, and its second thread cost 10 microseconds a request for an eighth of the requests. It is now 1,024.

## On a quiet machine

Three runs of each, on 32 idle cores, with the logs in memory. The flash sale ran three more times on the disk. The two builds ran on different machines of one kind.

| | as at first | with turns for replies, and a core for the core thread |
| --- | --- | --- |
| `cores`: replies a second on one core | 46,700; 50,900; 49,400 | 41,300; 46,900; 43,100 |
| on four, as a multiple | 3.18; 3.05; 2.67 | 3.06; 2.95; 3.05 |
| with 15,000 connections, of the best | 96 to 100% | 91 to 100% |
| client threads' microseconds a request, on one core | 14.6 to 15.8 | 17.1 to 19.7 |
| `flash-sale`: p99 in ms | 24 to 33 | 36 to 44 |
| the other guests' p99 | 23 to 30 | 30 to 37 |
| `twice-capacity`: of the best | 87; 79; 77% | 91; 61; 77% |

We had hoped to help the quiet guests by letting the guests whose replies are due take turns, one reply each. Everything got worse. We think that each write then woke a client's thread that had just gone back to sleep. So we took the turns out,
and kept the core for the core thread. That mixture has not been measured on a quiet machine. The aims of 3.2 times, 25 ms for the other guests and 90% are missed.

An earlier figure of 2.38 times was the bench's own limit, so `cores` uses wrk.

Threads did not make everyday traffic cheaper. On the idle machine a gateway took 99 microseconds a request there, against 107 at 1633007. Its profile is flat but for waking hosts, clients and itself.
To run client and core on one thread while there is little to do would save two of about thirteen wake-ups a tick, and would put the hosts' copies back beside the clients. We did not try it.

## Judging at the deadline

Gates used to be judged at each guest's place, so the hosts had a millisecond more on average than the deadline says. Now all are judged at the deadline, in one wake-up. The simulator found what that broke: with a deadline of whole ticks
and no delay, the first try after a start fell on the very moment of sealing, was skipped, and made the first replies a tick late. `Egress::on_tick` makes that try.

## Pipelining

The kernel keeps only the newest time for all that waits in a socket. A thread that reads once a tick would so date all of a busy HTTP/2 connection's requests after the tick, and hold them back for 8 ms. So requests that have more behind
them count as in time for the pass that reads them, and the pass begins at a secret moment.

We thought that the draw would drown the rest. It did not: a pair in one write, aimed at the *end* of the pass, read a neighbour's 5,000 requests/s at 6 bit/s, since the pass is longer by 200 microseconds and the draw's deviation is 83.
Now a socket must have had something at the pass's first look. Side by side, `same-gateway-pipelined` then gave 1.64 bit/s (bound 2.72) without that rule and 0.01 (0.30) with it, in 25 s.

An edge remains at the moment when the attacker's own socket is read. Fair shares keep that early, unless he lines up many sockets of his own. We also saw that epoll's order tells exactly whether a socket was ready before a timer fired, which would date
the first request of a merge. A third request defeats it.

## Answers of the gateway's own

Dozing would have made these worse, since a neighbour could switch a thread between dozing and watching, and move an answer by milliseconds. So they are held to a fixed allowance after their arrival. The draw is ten times as wide as
a reply's place because a client can ask for thousands a second, and what a shift gives away grows with their number. A TLS flight has a narrower one, because every new connection pays for it.

The close that answers a client's close, TLS alerts and the windows of an upload are not held. And a neighbour's upload still makes the thread read everybody's sockets between passes, which a pair of pings can see.
The cure is to read only the uploading sockets then. That was [built later](attacking-again.md#uploads-woke-the-thread-for-everybody).

## Details

[The manual](../docs/architecture.md#the-gateways-threads) has the outline. One tick goes like this:

1. Between ticks a client thread sleeps. The kernel's receive time says to which tick a request belongs.
2. Just after the tick the thread reads its sockets, for at most an eighth of a tick, and hands the requests to the core thread. A busy thread starts early.
3. The core thread waits up to 2 ms for that. It then sends the batches to the hosts, and packs logs for the archive.
4. At the deadline the core thread reads the hosts' copies, votes, and hands the replies back. A client thread never sees a host's copy.
5. The client thread writes each reply at its scheduled instant.

The threads stay awake for 100 ms after a large transfer, and for 10 s after a request was passed on. The core thread also stays awake while a guest is being recovered or repaired, has a call open, or has no schedule.

A new connection goes to the first thread that has under 384 and uses less than half a core, or else to the thread with the fewest. Any connection can serve any guest. When CPU is short, the core thread goes first.

A request body of no stated length waits for its guest's bandwidth again each time that it has grown fourfold.

Any cipher but AES-128-GCM, or TLS 1.2, costs a gateway about 1.3 µs more for each request.
