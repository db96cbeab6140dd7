# Ending a flood

## The problem

At 1633007 a burst of five seconds kept a gateway saturated for over thirty. Clients that found all their connections waiting opened more, and those that timed out opened more again. At its limit the gateway closed whichever
connections looked idlest, which included those whose requests it had not yet read.

Figures are from one machine that others kept at a load average of 40 to 90, and each is one short run.

## Refusing does not help

Without pipelining, 70% of a client thread's time is the kernel's, for one read and one write. A refusal needs both. So a gateway that refused half of twice its capacity would have time for little else, and the freed connection would bring
the next request at once.

What bounds such a flood is its number of connections. So a flooded guest keeps those that it has, which are served in turn, and gets no more once its wait is 400 ms. Each connection that is turned away comes back, and so new connections as a whole
are charged 400 microseconds for each. On one core, offered 100,000 requests/s, a gateway served 28,000 to 29,000 with 2,000 connections, and 32,000 to 39,000 with 20,000, of which it turned about 1,000 a second away and evicted none.

The price is that another guest's *new* connection waits in the kernel's queue with the flood's. A quiet guest that had to open its connections during the flood had a p99 of 590 ms. We found no way round that: whose
connection it is can be learnt only by accepting and reading it, which is the cost to be avoided.

On a quiet machine that first kept only 71% of its best. The kernel's queue of 4,096 was seconds long, so most connections were accepted after their clients had gone, and those were not charged. Now all are, at 800 microseconds, and the queue is cut
to 128 during a flood. That gave 77 to 87%, where the aim is 90. Accepting 15,000 connections, and the 400 ms of requests that are still waiting at the end, each cost about 4% of the ten seconds by our estimate.

## The queue moved

With threads, `test_gateway_overload` failed: a gateway that was denied 97% of its CPU refused nothing in a minute. Pipelined requests cost a client thread less than they cost the core thread. So the client thread read all 8,192
that were under way, its queue was empty, and they waited for over a second inside the gateway, where a quiet guest's waited with them.

Two cures failed. Both measured how long the core thread took to pick up a tick's requests. But picking up is cheap, and it did that promptly between the slices of frames that it had yet to write. What works is to ask how long the core thread
has gone without sleeping. While that is over 32 ms, client threads read nothing. The same load then had a queue in the sockets, and refusals after 1.7 s.

A limit that shrank on every late tick would have throttled a busy gateway for a third of a second after one stall. So only a second pause soon after the first leaves a limit behind.

## Retries

To find a retry's original needs a table of all requests under way, at a hash and an insertion for each. But no client retries within 200 ms. So only requests that are that old are entered, and a guest that keeps up pays nothing.
A retry must be the same in every byte. Anything looser would need the replica's rules about credentials at the gateway too.

## The generator froze too

The first flash sales opened 10,000 connections in 200 ms, while the gateway's queue was empty. The generator had fallen behind, and opened connections to catch up. Its own table of descriptors doubles again and again in that
burst, so it now grows the table first, as the gateway does. On so busy a machine we could not tell how much that helped.

A sale that the gateway had too little CPU for also never ended, although the gateway was by then two thirds idle, had no queue, and was being sent next to no requests. The bench counts the wait for one of its own connections
in a try's timeout. Once that wait was a second, each try expired as it got its connection, and closed it. No gateway can cure that, so the scenarios' clients drop a request for which they have no connection, and count it.

Other scenarios sometimes ended with a p99 of 22 to 44 s on a crowded machine. Their records were not kept, but this cause alone gives such a figure. One guest was offered 5,000 requests/s on 200 connections, with tries of 500 ms, and its three hosts were
stopped for 2.5 s. The run never recovered: the p99 was 36.9 s, and 74,616 requests were given up. All that while the gateway's queue was under 1 ms, the guest was on rung 0, and another guest there answered in 15 to 43 ms. With 1,024 connections
the same stall was over in 2 s. So the bench now starts a try's timeout again when it is sent. On 200 connections the backlog is then gone 2.5 s after the stall, with a p99 of 3.3 s and nothing given up. The load average was 70 to 80 in all three runs.
