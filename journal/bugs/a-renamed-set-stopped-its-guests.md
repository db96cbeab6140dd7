# A renamed set stopped all its guests

Found by: a model that tested the operator's tools on real processes.

**How it showed.** Three archivers were restarted in turn with another `--set`. All were up, but their guests' calls hung, and requests got 503 for good.

**Cause.** A guest names its set, and no archiver had that name any longer.

**Fix.** An archiver refuses to start under another name while its folder has guests, and says which name they need.

**Test.** `new_sites.AnotherSet.a_folder_with_guests_is_refused_under_another_name`
