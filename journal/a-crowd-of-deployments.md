# A crowd of deployments

## The problem

At the fleet, 40 clients deployed 640 guests at once, and 11 could not reach the leader in time. On one machine the admin port is plain HTTP, so we had never seen it.
We gave a controller TLS and two cores, and 300 hosts, and had 40 benches deploy 50 guests each, 16 at a time. In two runs 16 and 20 of them gave up.

## Where the time went

Not to placement, nor to etcd. In the first run the leader's loop took 1.9 s of CPU, checking modules and printing status 4.6 s, and TLS handshakes 7.3 s, for only 1,200 guests.

- A command made one connection to find the leader, and another to ask it.
- The leader checked 32 modules at a time and refused the rest. Each that was refused came back after 50 ms, with two more handshakes and its whole module.
- Handshakes are served [newest first](a-gateway-out-of-cpu.md), so those who came back kept out those who had waited. After 5 s of silence a command concluded that the cluster was not running.

## What we changed

A command keeps to one connection. The operator's deployments wait in a queue, of at most 768 and 256 MiB. A silent leader is tried again. A tenant is still refused beyond two at a time.

| | the leader's cores | clients that gave up | guests deployed | handshakes' CPU for each |
| --- | --- | --- | --- | --- |
| before | 2 | 16, 20 | 1,200, 1,000 | 6.1, 6.4 ms |
| after, trying again for 10 s | 2 | 0 | 2,000 | 3.2 ms |
| | 1 | 20 | 1,209 | 3.6 ms |
| after, for 30 s | 2 | 0 | 2,000, in 9 s | 3.3 ms |
| | 1 | 0 | 2,000, in 21 s | 3.1 ms |

The machine was shared. We had thought 10 s plenty. But while each deployment that ends is followed by another, the oldest handshake is not served until the crowd has gone.
We then gave the longer time only to commands that change something, and 13 clients failed on their first `status`.

The price is that a command takes 30 s to report a leader whose machine is gone, if no other is elected. A closed port is still reported at once.
A larger crowd can still outlast the 30 s. Checking a module, about 3.5 ms each time, now costs as much as the handshake. We do not remember the verdict for a module that we have seen.
