# A lost site undid a confirmed upgrade, and brought a replaced secret back

Found by: a model that tested the operator's tools on real processes.

**How it showed.** A guest's archivers were down, its tenant changed its settings, and the site was then lost. With `--archive all`, the restore passed for exact, and the old program served again. If another set kept the register, a replaced secret was back too, though the register listed it as withdrawn.

**Cause.** There were two. Only replies and calls waited for the archive, and an upgrade's outcome did not. And a continuation was never checked against the withdrawals, since it was taken to have its log to the end.

**Fix.** With `--archive all`, an upgrade's outcome waits for the archive as a reply does. To hold back its beginning instead would have left a gap, if the archivers failed between the two. A continuation is checked like any other restore, and `tercet restore --site` names what it has left out.

**Cost.** With `--archive all`, an upgrade is not confirmed while most archivers are down. A continuation also loses a secret or an origin whose return the register has missed, as under a leader of 0.3.0. The command names it.

**Tests.** `test_unarchived_settings.py`.
