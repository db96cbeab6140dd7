# An overlap goes ahead where it is unsafe

No script.

Found by: a model's reading of the code.

**How it showed.** It was not run before the mend. An upgrade with `--unset-secret` took the secret from requests that had begun. One to a Go module of an earlier SDK could commit a stale transaction.

**Cause.** `may_overlap` looked only at the old program.

**Mend.** The first does not overlap. The second is undone as the module starts, and names `--no-overlap`.

**Test.** `FinishingProgram.KeepsASecretThatItsSuccessorLacks`. The second has none.

**Cost.** Such upgrades hold requests while calls are open.
