# A generator that never read

## The problem

On a machine with a load of about 100 on 32 cores, `tercet bench` sometimes ended with "a request was never answered", and the cluster seemed to have stopped for good with its hosts idle.
We suspected the gateway's client threads, and guests that were frozen with requests waiting.

It was neither. We ran eight guests at 20,000 requests/s on that machine, and confined only the generator to one core with twelve busy loops for 15 s. Replies fell to none, and stayed there for the 30 s that the run had left.
Every guest was serving on rung 0, and the gateway used a sixth of a core. The generator's threads never slept, and over 200,000 requests were inside it.

## The cause

A turn of the loop gives sockets a quarter of a millisecond, and then fires every timer that is due. That suits a gateway, whose timers are ticks. The generator's timers are sends, timeouts and retries.

1. Once it was behind, each turn sent up to 256 requests for each guest, and read a few replies.
2. Requests timed out with their replies unread, which closed their connections.
3. A new connection needs a turn to be written to. By then its request had timed out too.
4. Each request that waited for a connection timed out every 2 s and was queued again. That alone took all of the time, so the trouble outlived its cause.

## What we tried

| | after the generator had its cores back |
| --- | --- |
| Before | No replies until the run ended |
| A timeout is judged only once the loop has read all that came before it | From none to 7,000 replies/s, with the queue growing. Putting off each waiting request's timer is work too. |
| And waiting requests share one timer, and a generator that is 100 ms behind reads before it sends | 58,000/s until the queue was gone, after 7 s. While starved it kept 5,000 to 6,000/s. |

Each is one run, and the machine's load differed between them. We did not give sockets a longer share of each turn, since that would make every gateway's ticks later.

`benchmarks/cluster/run starved` stops the generator, the gateway and the hosts in turn, for 95% of 12 s. Every request is answered. With the generator stopped, it used to repeat 43,710 requests, and now repeats none, on four cores. On two it repeated 253.

A gateway's calls to the outside use the same client, but are not excused anything: their timeouts are the guest's to choose. Those can still expire on a response that lies unread.
