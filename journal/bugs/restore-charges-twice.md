# A restore charged a partner twice

Script: `restore-charges-twice-after-an-open-call`, `restore-charges-twice-after-five-seconds`

Found by: the audit of commit 9f02c04a.

**How it showed.** An order is reserved and then captured, each under a random key. The original finished it after the backup. The restored guest captured it again under another key, if the backup had found the reservation's call open, or if the issuer took 6 s over it.

**The causes.** Each result begins a random stream that follows from its call and its content. A call that was open ends as unknown, which the original never heard, so all that followed had other bytes. And inherited work lost its seeds after 5 s, even while it waited for a call.

**The mends.** Both are from format 3 on. No seed is derived differently, so older backups keep their keys.

- A backup has a hash of each open call. When the restored guest repeats that call, the repeat takes the seed of the first, so its result leads where the original's did. A repeat has the same key of the guest's own, method, URL and body.
  [A call without such a key is never one](held-and-restored-guests.md). We did not choose to send open calls again: a partner may have forgotten their keys, or honour none, and only the guest knows whether a repeat is safe.
- Inherited work keeps its seeds while one of its calls or requests is open, for two minutes at most. New requests wait for its calls meanwhile, since a guest that queues them inside itself would give them the original's bytes. So there has to be some end.

**The tests.** `RestoredCalls.ThatFollowTheRepeatOfAnOpenCallAreCarriedOutOnce` and `RestoredCalls.KeepTheirKeysHoweverLongAPartnerTakesOverACall`.

**The cost.** A backup with open calls has a new part, which a build of commit 9f02c04a refuses. A backup that such a build made lacks it, and so the first mend. A restored guest may keep new requests waiting, and so refuse them, for two minutes and not 5 s. One that always has a call open, such as a long poll, does.
