# An overlap goes ahead where it is unsafe

No script.

Found by: a model's reading of the code.

**How it showed.** It was not run before the mend. An upgrade with `--unset-secret` took the secret from requests that had begun. One to a Go module of an earlier SDK could commit a stale transaction.

**Cause.** `may_overlap` looked only at the old program.

**Mend.** The old program keeps a secret that its own upgrade removes. At first such an upgrade did not overlap, which broke P94. The second is undone as the module starts, and names `--no-overlap`.

**Test.** `DrainingProgram.KeepsASecretThatItsSuccessorLacksButNotOneThatIsRemovedLater`. The second has none.

**Cost.** The old program can read that secret for up to 120 s. Upgrades of the second kind hold requests while calls are open.
