# A silent name server

**The problem.** Nodes know each other by name, and a failover needs new links. With the first of two name servers silent, a lost host paused its guest for 6.2 s, where the promise is 2 s. The C library asks the servers in turn, and gives each 5 s.

## Options

Only the last was built. The others were rejected by reasoning.

| option | why not |
| --- | --- |
| Only remember answers | It passes a test in which all nodes share one name. In a fleet, a gateway has never dialled the spare, and the spare has never dialled its supplier. |
| Resolve each name when its record is read | Hosts cannot read other hosts' records, and it does nothing for partners. |
| Put numeric addresses into the records | That changes the records, the assignments and the check of certificates, and a machine need not know the address at which others reach it. |
| `options timeout:1` | A failover dials twice in a row, so that is still 2 s. |
| c-ares | It bypasses the machine's `nsswitch.conf`, and is a new dependency. |
| **Ask the next server too, and keep the last answer** | Chosen. |

## The rules

- After 0.1 s another thread calls `getaddrinfo` with the servers rotated, and after 0.2 s a third. The first addresses count. Each thread has its own `_res`, and a test checks that the C library follows it.
- Only the look-up in the configured order may fail a name. A second server is often a public one, which denies private names at once.
- After 0.3 s, or a failure that is no denial, the last addresses are given. Giving them at once would send the first dial after every change of address to the old one.
- Links to nodes and to etcd take an answer of any age, because a name may have been looked up only once, weeks ago. Partners take one of ten minutes.
- Names that tenants choose get the further servers, but `PublicResolver` keeps their answers, for each tenant apart. It counts a tenant's threads by its unanswered look-ups, so an early answer from below would let a tenant hold any number of them.

## Measured

The script `silent-name-server-prolongs-a-failover` gave a pause of 6.2 s before and 0.3 s after, in one run each. Its control gave 0.1 s. With both servers silent the pause was 0.5 s, and with either one on IPv6 it was 0.3 s.

## What is left

If every server is silent, a name that the node has never looked up cannot be dialled.
