# A cluster from one file

A hundred machines took about 400 commands and 600 files written by hand. The fleet's benchmark had a script of its own for that, with a second copy of etcd's flags and no archivers or zones. So what we measured was not what an operator would install.

**TOML, by toml++.** It gives each key's line. YAML reads a zone called `no` as false. Of 28 ways of saving or mistyping the manual's inventory, 20 give the same fleet, and the other eight are refused with their cause.

**Options are the nodes' own flags.** A schema of our own would have to follow every new flag. Instead the node's command-line parser checks each option, without running the command. It finds unknown flags, wrong types and stated ranges. It cannot find what a node checks only as it starts, such as a missing certificate file.

**One systemd unit for each node, under one target.** A single unit that runs `tercet machine` would be simpler. But then a host that is broken into would have the user of its machine's gateway, whose key signs the logs. So `tercet machine` is only for machines without systemd. Both read the same `command.json`.
The units pass `systemd-analyze verify`, and their commands are run in a test. They have not run under a real systemd.

**What an edit changes.** Ports and ids follow from a node's own machine, so they never move. Hosts must be told of some gateways, for when no controller runs. Listing them all would change all 600 hosts for each new gateway, so three are chosen, and kept while they exist.
That was not enough. The first test that removed such a gateway showed that every host would be restarted, for flags that it reads only as it starts. Those are now kept apart, and change no running node.

**etcd's members are not ours to change.** A new member on an empty disk would by default begin a second cluster. The fleet's folder records the founders, and any other member may only join.

**`tercet roll` runs the operator's command.** We considered a route that makes a node start its newly installed program. The last release has no such route, so it could not have served the next upgrade. Nor could it reboot a machine or restart etcd.
A restart is told by a node's incarnation, since a pid can repeat after a reboot. It drains one machine at a time even within a zone: draining the zone would move each replica once less, but would leave every guest with two seats in one zone meanwhile.

Debian has no Grafana. Each query of the dashboard is run against a real Prometheus and must give figures with its legend's labels, but nobody has seen the dashboard drawn.
