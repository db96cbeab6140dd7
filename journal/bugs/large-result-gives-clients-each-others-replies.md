# A large result gave clients each other's replies

Script: `large-result-gives-clients-each-others-replies`

Found by: a model's outside check of clients' records against the promises.

**How it showed.** Each request that shared a batch with a result's last piece got its predecessor's reply.

**Cause.** Replicas gave every last piece place 0. Gateways did so only for a request's.

**Mend.** Both take places from `batch_places.h`. A gateway also reads the sealed bytes back, and gives the batch's clients 504 if any is not in its place. Replies carry no mark of their request, so this works in every format.

**Test.** `BatchPlacesTest`, `test_call_results.py`

**Cost.** A gateway decodes each request once more. That was not measured.
