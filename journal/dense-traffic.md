# A benchmark at the brief's own density

The brief's peak is ten replicas on each host, at 5,000 requests a second each, from servers that speak HTTP/2 over TLS. No scenario had that shape.
`busy` has four replicas on a host and plain HTTP/1.1, so a third of its cost is in clients' sockets and in turns that few requests share.

## The scenario

`benchmarks/cluster/run dense` has 40 guests on 12 hosts, ten gateways and three archivers. At that size it writes 1.1 GB a second, which was too much for our one disk, so the manual has it at `--scale 0.5`. Bodies have about 500 bytes, and a tenth of the accounts have
nearly half of the payments. It loads the cluster for a minute before it measures, since a key table takes that long to fill.

## The placement rule is waived

Under the rule, a host with ten replicas has 20 partners, so the smallest such cluster has 21 hosts and 70 guests. That is 350,000 requests a second,
which took more than 32 cores at 0.3.0. So the scenario's nodes are a program of their own, `rule_waived`, in which `Fleet::are_partners` is always false.

| option | why not |
| --- | --- |
| A flag or an environment variable of `tercet` | The shipped program must have no way to break the rule. |
| A CMake option | It needs a second build folder, and a forgotten one would be tested and packaged. |
| A second program, linked from the same libraries | Chosen. It compiles one folder again, and every other object is the product's. |

## What it still lacks

In a fleet a gateway has dozens of links, and no two of its guests share a frame. Dozens of links need two dozen hosts, and with ten busy replicas each those
are 400,000 requests a second. So here each gateway has four guests, one link to each of the 12 hosts and one to each archiver. No frame is shared, and each host hears
from ten gateways, as in a fleet. `dense --scale 2 --gateways 10 -- --rate 200000` has 27 links for each gateway, with guests half as busy.
