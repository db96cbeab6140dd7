# Upgrades slowed an honest guest

Script: `upgrades-slow-an-honest-guest`.

Found by: a tester who attacked the mend of [a key behind a start](five-more-keys-through-one-host.md#behind-a-start). No release had this bug.

**How it showed.** An honest guest that fills 40 to 100 MiB at its start was upgraded three times, under a light load and with no fault, on a busy machine.
That left it between 50% and 0.8% of its speed, for 20 minutes for each halving, and had sound seats replaced. Further upgrades could then fail, since the slowed guest ran into their limit of 10 s.

**The cause.** That mend timed starts and upgrades apart, and blamed a seat that such work had left alone behind. It did so for each slip, with no need for a history of lost races, and one upgrade slips three to five times.
The second slip had the seat replaced, and later ones halved the guest. The mend had been tried on deployments only. Those had a milder form: a tenant that kept replacing guests with heavy starts had its next ones start at half speed.

**The mend.** The blame for starts and upgrades is undone, with its byte in a replica's report. The mends that came with it stay.

**The test.** `sim.slips-in-a-heavy-start`, in which two seeds of six fail with the blame. The script now keeps the full speed through its three upgrades.

**The cost.** [Two attacks get a key again](keys-that-still-come-through-one-host.md#a-heavy-start), in ten minutes and inside the published bound. That is the milder bug: it needs a hostile pair and a slow host, and this one needed neither.
