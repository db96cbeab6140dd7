# A planned move failed the requests at a slow bank

Script: `planned-move-fails-requests-at-a-slow-bank`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Ten cards were charged, and all ten clients got 504.

**Cause.** The old gateway gave up whatever was unanswered after half a second.

**Mend.** It keeps those clients, and claims each reply from its successor by the input's id, as it would pass a request on. The successor votes on them, and releases them on the guest's schedule. To wait longer would hold up all new requests, and to repeat a request needs a key. A move that ends while a seat is down may still give 504, if its gateway is stopping.

**Test.** `cluster.planned_steps`

**Cost.** Format 5. For 2.5 s after a move, replicas and the gateway keep earlier replies. A gateway that stops stays for its claims.
