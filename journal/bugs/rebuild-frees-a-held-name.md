# A rebuild freed a held name

Script: `rebuild-frees-a-held-name`

Found by: a model's check of the operator's tools.

**How it showed.** After a lost etcd another tenant took a stopped guest's name, and got its clients' payments.

**Cause.** Holds were only in etcd.

**Mend.** They are `LastingRecords`.

**Test.** `test_a_name_is_still_held_after_a_rebuild`

**Cost.** A node that missed a hold's end can bring it back for another day.
