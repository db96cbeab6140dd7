# Under an old etcd, the repeat of a payment got 404 or 401

Found by: a model that tested the core on real processes.

**How it showed.** etcd was put back from a copy that was older than a guest, or than its callers' token. The repeat of a payment that had been made then got a final refusal. That lasted until a leader had read the register, which is about 0.3 s if the controllers and archivers are up.

**Cause.** The old copy says that all guests are listed, and has the old token. Controllers doubted an etcd that they had just read, and gateways did not.

**Fix.** A gateway asks the leader to vouch for etcd, and answers 503 in place of 401, 404 and 421 until it has followed the revision that the leader names. [The design](../who-vouches-for-etcd.md) has the options.

**Tests.** `FinalRefusals` among the controller's unit tests, and `test_final_refusals.py`, which was the test of the open bug.

**Cost.** One new message each way. A gateway that starts while no controller leads answers a wrong token or an unknown name with 503. So does one that starts under a leader that has never reached the archivers. Requests with the right token are served as before.
