# An etcd of format 5 revives a guest whose stop is forgotten

Found by a model that tested the register on real processes.

**How it shows.** etcd is copied while the cluster has format 5. A guest is stopped while its hosts are down, its tenant stops 750 more, and the copy is put back. If the cluster still has format 5, the guest serves and takes a payment, as it does under 0.3.0. If the roll has ended, it is listed as halted, and a later `restore --site` makes it serve.

**Cause.** A leader gives a live record to each guest that an etcd of format 5 lists, unless it finds that guest's stop. In format 5 the archivers copy only each tenant's last 300 stops. In format 6 the register drops older ones too, so the live record looks like a gap.

**Still open.** No fix was tried. To take nothing from such an etcd would end the guests of a new site that joins a lost one's archivers. The leader would have to ask the archivers which of the listed guests they have sealed, before its first claim.

**Tests.** `AnEtcdOfFormat5.OpenBug*` are expected to fail. The two other tests of that suite are their controls.
