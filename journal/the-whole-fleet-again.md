# The whole fleet, again

[The first run with the defaults](the-whole-fleet.md) missed most of its aims. This entry has the runs that followed the mends.

## A tenth: the questions, written before the run

One machine has no hypervisor that steals cores and no tunnels that stall, and those are what harmed the guests. So 60 hosts run on ten such machines, with eight gateways, three archivers and five generators, for about ten minutes.

1. Does the meter still delay honest guests there beyond what their clients wait?
2. Do fifty deployments at once depose the leader on a real network?
3. Does the probe finish beside a load, and do its controls leak?
4. Does the scripted loss of the leaders' machine come under load, and pause no guest for over 2 s?
