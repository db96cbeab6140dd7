# Debugging sections stretched a failover

Script: `debug-sections-stretch-a-failover`

Found by: a model's outside check of the promises about time.

**How it showed.** A guest with 60 MiB of custom sections paused for 3 s, with hosts 8 ms apart.

**Cause.** A fourth replica, and the time allowed for a build, went by the translation alone. But a learner fetches the whole file.

**Mend.** `GuestSpec::program_size` is at least the file's size. The window of a download stays, since older hosts close a link that asks for more. So a state of just under 64 MiB can still take over 2 s between hosts so far apart.

**Test.** `cluster.large_modules`, `test_one_that_is_large_only_by_its_debugging_sections_has_a_fourth_replica`

**Cost.** Such a guest has a fourth replica, and its file counts against `--max-module-mib`. A running guest is measured again only when it is given a module.
