# A returning controller deposed healthy gateways

Script: `returning-controller-deposes-healthy-gateways`

Found by: a model's outside check of clients' records against the promises.

**How it showed.** After controllers restarted at their addresses, the leader took guests from gateways that were well.

**Cause.** A node reached the new process under the old record. On reading the new one, it closed that link, which the leader took for its death.

**Mend.** It keeps a link to the same address if that link is alive.

**Test.** `UplinkTest` in `unit.controller` sets the order that the script meets only by chance.

**Cost.** None known.
