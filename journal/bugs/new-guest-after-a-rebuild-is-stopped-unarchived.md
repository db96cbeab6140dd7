# A guest that was deployed just after a rebuild was stopped with no archive

Script: `new-guest-after-a-rebuild-is-stopped-unarchived`

Found by: a model that tested this round's fixes.

**How it showed.** The archiver had yet to register in the new etcd. A plain stop deleted 10 confirmed payments.

**Cause.** No registered archiver was taken for a cluster without any, though other guests' settings named a set.

**Mend.** Such a guest gets the absent set of its tenant's other guests. If it has none, its stop is still refused while any guest's set is absent.

**Test.** `test_unknown_archivers.AfterARebuild`

**Cost.** Its calls wait for the archivers, as the others' do.
