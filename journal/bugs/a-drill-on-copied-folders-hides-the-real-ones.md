# A drill on copied folders hides the real ones

Found by: a model that read the merge of registers, and then tried it on real processes. It is open.

**How it showed.** The archivers' folders were copied, and a new cluster ran on the copies while the first site had later changes. Its archivers were then restarted on the real folders. The leader overwrote their register, and `tercet restore --site` succeeded without a guest that was newer than the copies. By reading, later withdrawals are lost in the same way.

**Cause.** Most of the copies vouch for their register, so the new leader goes on in the same line, under a higher term. Nothing tells the real folders from outdated ones.

**The attempt that failed.** With [this patch](../patches/a-cut-at-every-new-etcd.patch), every new etcd made [a cut](../cuts-in-the-register.md). That brought the guest back, and 400 seeds of the stories of lost sites and etcds passed. But it broke a restore that follows the runbook. A second set had one unconfirmed change that the keepers lacked, and joined after them. It counted as past the cut, so every tenant's token became void, where today they all stay. By reading, the new origin also stops an archiver that was away from finding the stops that it missed.

**What is left to try.** Void only the tokens and final backups in which the two sides differ, and let the search for missed stops ignore such a cut. The merge must then not revive a guest whose stop the register has forgotten.

**Test.** `new_sites.AnEarlierCopyOfAFolder.*`, which is expected to fail.
