# Partners

Four scripts showed what an acquirer could not do: `bank-wants-a-client-certificate`, `webhook-needs-the-operator`, `slow-partner-caps-the-rate` and `guest-cannot-call-its-sibling`.
Their tests are `cluster.partner_settings`, `cluster.siblings` and `benchmarks/partners`.

## Where a key lives

| option | verdict |
| --- | --- |
| TLS inside the guest | The key would be in every snapshot and backup, and a handshake would take the guest's clock. |
| Files on each gateway | Each renewal needs the operator, and a guest can move to any gateway. |
| A store and a verb of their own | A second way to order, seal, archive and rebuild settings. |
| **A list of secrets in the revision** | Chosen. It is encrypted as the environment is, and an upgrade of settings already restarts nothing. The price is that the guest's hosts can read it, since their disks are what keeps the key of the environment. |

A backup outlives that key, so there the secrets are encrypted under the controllers' sealing key and the tenant's name. Leaving them out would have broken every restore on the same cluster.
A guest of format 3 has no key. Giving it one in an upgrade would encrypt a running guest's environment under a key that only the leader has, and that leader may die. So it is refused.

## Classes

Checking only patterns with a star was the first design, and is wrong. Under `https://*` a tenant may list `https://own.example` and point that name at a host. So admission records which origins owe their leave to a class, and backups and former origins carry that.
A proxy would resolve the name again, so it is given the address that was checked. A class also lets a tenant choose thousands of dead name servers, so it has 4 of the resolver's 16 threads, and all classes together 12.

## Open calls

5,000 calls a second of 2 s are 10,000 open. Five limits stood below that: the brake at 256 calls, 8,192 open requests, 1,024 connections to an origin, a guest's 7,500 places at a gateway, and 750 where the limit on open files is 20,000.

- A limit of 16,384 with the brake at three quarters was rejected: a backlog whose requests each make three calls after their first would fail. Braking only a pause's backlog at a quarter would stall a steady 10,000 at every slip. The ratios stay, and the limit is 50,000.
- Results under 16 KiB were bounded only by the number of calls, which would now be 800 MB a guest. A call keeps its place while its guest's room is full, so the places bound them for the whole gateway.
- The calls' bytes, 49 MiB by default, are not counted by placement. So their number is tied to the guest's memory, which is counted three times. Before that, a guest of 4 MiB with 50,000 calls for documents of 1 MiB took its gateway to 237 MiB. One of the default size still can.

## Between guests

Sending the call to a gateway's own port would have kept all the rules for outside servers: an inquiry after a failover, and no belief in a failing answer. The callee's key table makes both needless, so the call is submitted as a request and repeated.
Ordinary keys last for 60 a second, so the key is a UUIDv7. No gateway can choose its time, since the next would choose another. The caller's replicas put it into the key.

An answer reaches the caller's gateway before it is due, at a time that its hosts may have set. So it is held until a client would have had it.

## What was measured

`benchmarks/partners`, with six hosts, the gateway, the clients and the partner on four cores of a machine whose load was about 100, and 20,000 open files.

| calls a second, to | right replies | p99 |
| --- | --- | --- |
| 5,000, HTTP of 2 s | 50,000 of 50,000, twice. 100,000 of 100,000, twice. In a fifth run 5,267 of 100,000 got 503. | 2.3 to 2.9 s, and 3.7 |
| 5,000, another guest | 50,000 of 50,000 | 364 ms |
| 5,000, HTTPS of 2 s with a client certificate | 1,454 of 50,000, and 2,216 with 64 handshakes at once | over 10 s |
| 1,000, the same of 300 ms, any number of handshakes at once | 9,773 of 10,000 | over 10 s |
| The same, 256 at once (chosen) | all, with a median of 358 ms | 3.5 s |
| The same, 64 at once | all, twice, with medians of 586 and 1,045 ms | 2.1 and 2.5 s |

Handshakes share two threads of low priority with those of clients. Resuming sessions, or HTTP/2 to partners, is what the third row needs. Neither was tried.

The higher limit made `failing-calls-stall-the-gateway` worse: a neighbour's longest wait went from 0.05 s to between 0.23 and 0.37, and once to 0.87 beside a build. A burst of calls was the wrong guess, since each costs 100 us of its guest's clock.
A profile showed the kernel clearing fresh pages for 300,000 placed calls. Keeping those behind a queue of 1,024 as their bytes brought it to 0.10 s.
