# An etcd of format 5 revived a guest whose stop was forgotten

Found by a model that tested the register on real processes.

**How it showed.** etcd was copied while the cluster had format 5. A guest was stopped while its hosts were down, its tenant stopped 750 more, and the copy was put back. If the cluster still had format 5, the guest served and took a payment, as it does under 0.3.0. If the roll had ended, it was listed as halted, and a later `restore --site` made it serve.

**Cause.** A leader gives a live record to each guest that an etcd of format 5 lists, unless it finds that guest's stop. In format 5 the archivers copied only each tenant's last 300 stops. In format 6 the register drops older ones too, so the live record looked like a gap.

**Fix.** Neither half remembers each stop.

- A register's first origin names the site whose etcd it was made from. An etcd of that site with no label is older than the whole register. So a live record that the register lacks is not taken from it, if that tenant has packed stops. A new site that joins a lost one's archivers has another id, and keeps its guests.
- In format 5, an archiver keeps the ids of the stops that etcd prunes, as ranges. If etcd lists such a guest again, the archiver writes its stop back.

We did not have the leader ask which guests the archivers have sealed. The seal of a stopped guest goes with its archive, so that would only have moved the bug a week on.

**Tests.** `AnEtcdOfFormat5` and `PrunedStops`.

**Cost.** A few bytes for each running guest and each leader's term, on each archiver, during a roll. While the cluster has format 5, a stop that was pruned before any archiver ran this release is still forgotten.
