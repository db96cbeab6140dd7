# A tenth of the fleet, with the defaults

## The questions, written before the run

On one machine all nodes share the cores, a frame takes microseconds, and a dead peer's socket closes. So these need machines of their own:

1. **Does repair collapse when each node has cores of its own?** On one machine it fed itself once CPU was short. Here a machine is cut off, loses its power or is destroyed with both leaders, and then a zone is cut off, while modules and states of 64 MiB cross a real network.
2. **What are p99, the longest pause and a cold start with the default settings,** beside `--release at-once` on the same machines? Does it pay to keep hosts off the gateways' machines?
3. **How many bits an hour does the meter count for honest guests,** on machines that are really noisy?
4. **What gives first** as all guests are raised towards 5,000 requests a second, with the archive on?

Ten machines of six hosts are the fewest that have the brief's ten guests on each host, in three zones, with room to lose a machine. They cannot answer for the leader's load at 2,000 guests.
Nor can they lose a zone with all 200 guests: the 42 hosts that are left have too few pairs for the placement rule. `tercet plan --hosts 60 --machines 10 --zones 3 --slots 18 --lose-zones 1` leaves 76 of 200 guests paused, 23 of 170, and none of 140. So the zone is cut with 140.
