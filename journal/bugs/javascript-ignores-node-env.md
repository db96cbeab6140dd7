# JavaScript ignored `NODE_ENV`

Script: `javascript-ignores-node-env`

Found by: a tester.

**How it showed.** With `--env NODE_ENV=production`, a program took its branch for development, and approved payments that it never charged.

**The cause.** esbuild puts "development" in place of `process.env.NODE_ENV` unless it is told otherwise.

**The mend.** The build leaves the expression as it is. A guest must be built again.

**The test.** `test_node_env_is_the_guests_own`.

**The cost.** Packages' code for development is no longer left out of, or chosen for, the bundle.
