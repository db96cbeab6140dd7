# Under an old etcd, the repeat of a payment gets 404 or 401

Found by: a model that tested the core on real processes.

**How it shows.** etcd is put back from a copy that is older than a guest, or than its callers' token. The repeat of a payment that was made then gets a final refusal. That lasts until a leader has read the register, which is about 0.3 s if the controllers and archivers are up.

**Cause.** The old copy says that all guests are listed, and has the old token. Controllers doubt an etcd that they have just read, and gateways do not.

**Not fixed.** Two ways were examined, and neither was built.

- `DirectoryAge` could begin only once a leader has accepted the gateway's link. But that does not say that the leader has read the register, nor that its corrections have reached the gateway.
- The leader could tell each gateway the revision from which etcd agrees with the register. That would be right. It needs a new message, and a rule for a leader of 0.3.0, which sends none. A gateway that restarts with no leader would then answer every wrong token with 503.

**Test.** `OldEtcd` in `test_open_archives.py`, which is expected to fail.
