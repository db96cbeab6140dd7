# The live page

The page shows hosts, neighbours and lag, which is exactly what a tenant must not see. It also must not
slow what it watches. No option below was built but the chosen one, unless it says so.

## Getting in

Every admin route wants a bearer token, and a browser cannot add one to a link.

| option | why not |
| --- | --- |
| Serve the empty page to anyone, and put the token after `#` | The first route open to strangers. Today the router refuses before it looks at the path. |
| A cookie | Cookies ignore ports. On one machine, a guest on port 8080 would be sent the cookie of port 7001. |
| The operator's token in the URL | It would stay in the browser's history, and it can stop guests. |
| **A viewer's token as the path's first part** | Chosen. |

With `/view/TOKEN/` in front, relative URLs carry the token by themselves, so the page is plain modules with no build step and a
strict content security policy. The token is a hash of the operator's, so nodes needed no new secret. It only reads, which made it the right one for
Prometheus too. The price is that it cannot be revoked alone.

## Lanes

Healthy replicas all propose the anchor, so on one chart three lines and their median are one line. Each gets a lane
instead, with one scale. The first real picture was not the one hoped for: the median jumped by 104 ms. The machine had a load of 70 on 32 cores, and
all three hosts stalled together. The page was right. The README's picture was taken with the hosts' data in memory, and the browser test
uses a grace of 400 ms, so that only the host it slows is late.

A host denied 60% or 90% of its CPU showed nothing at all, since its gaps stayed within the 25 ms of grace. Drift began at 94 to 96%.

## Rates and latency

Gateways report once a second and the page polls once a second, so dividing by the page's own clock would beat between zero and
double. Each report says how long it has been counting instead. Latency is kept in 17 fixed buckets, because quantiles cannot be added
over guests or subtracted over time. Prometheus gets one histogram for each gateway: one for each guest would be 38,000 series.

## Cost

On a busy shared machine, one run each:

| | |
| --- | --- |
| A gateway, while a page polls one guest's decisions ten times a second | 1.2% of a core more |
| The status of 600 hosts and 2,000 guests (made up from a real one) | 1.6 MB |
| Chromium's main thread, redrawing that once a second | 15% of a core |

The page asks for nothing while its tab is hidden, and rests twice as long as a slow answer took.

## A wrong guess

The first Prometheus configuration got 401 from every controller. I blamed YAML's merge keys and rewrote it without them, to no
effect. Prometheus 2.42 defaults the authorization's type to `Bearer` when it scrapes, but not in HTTP discovery. Only a test with the real
program could have found that.
