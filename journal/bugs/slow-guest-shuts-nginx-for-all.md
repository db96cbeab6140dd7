# A slow guest shut nginx for all

Script: `slow-guest-shuts-nginx-for-all`

Found by: a model's outside check of clients and connectors.

**How it showed.** Another guest's clients got 503 for 150 of 150 requests.

**Cause.** nginx counts a guest's timeout as its gateway's failure.

**Mend.** A request for which nginx finds no live gateway goes on to a list with no such checks. The first mend only dropped the checks, but all three tries could then go to one frozen gateway.

**Test.** `Clients.a_slow_guests_timeouts_take_no_gateway_out_of_nginx`

**Cost.** A longer nginx.conf.
