# A slow guest shut nginx for all

Script: `slow-guest-shuts-nginx-for-all`

Found by: a model's outside check of clients and connectors.

**How it showed.** Every tenant got 503.

**Cause.** nginx counted one guest's timeouts against the gateways.

**Mend.** `max_fails=0`, and a third try for a request that was not sent.

**Test.** `Clients.a_slow_guests_timeouts_take_no_gateway_out_of_nginx`

**Cost.** A dead gateway is tried in its turn, for up to 1 s.
