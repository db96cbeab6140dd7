# An etcd of format 5 overrode packed stops

Found by a model that tested the register on real processes.

**How it showed.** A guest was stopped with `--backup` under 0.3.0, and etcd was copied. After the roll its file was continued, another guest was stopped, and other tenants stopped 400 more. Then the copy of etcd was put back. The stopped guest was listed again, the file could be continued a second time, and a card was charged twice. Commit ad9d2b0c, which had no [pages](../the-register-under-churn.md), did not do that.

**Cause.** An etcd of format 5 has no label, so its records fill the gaps of the archivers' register. Gaps were found by key, and a packed record has no key of its own. So the stale key came back, and counted as later than the page. By reading, a stale page could likewise hide a later record in a page of files.

**Fix.** A succession is a gap only if the register has its id neither as a key nor in a page. A page that is taken loses the entries that the register knows. That also holds when two unrelated registers are merged.

We did not end the packing of stops in format 5. They would then have no bound during a long roll, and a cluster without archivers has pages but no label in format 6 too.

**Tests.** `RegisterChoice.AnEtcdWithoutARegisterAdds*` and `AnEtcdOfFormat5.RevivesNoGuestWhoseStopWasPackedAfterTheRoll`

**Cost.** A claim that finds a gap collects the ids of all pages once. A stop that the register has dropped altogether needed [another fix](an-etcd-of-format-5-revives-a-forgotten-stop.md).
