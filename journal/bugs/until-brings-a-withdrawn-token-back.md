# A restore brought back a withdrawn token or secret

Scripts: `until-brings-a-withdrawn-token-back`, `until-brings-a-replaced-secret-back`, `replace-undoes-a-change-of-token`, `restore-from-a-file-revives-a-withdrawn-token`, `stale-gateway-archives-a-withdrawn-token`, K70

Found by: a model's outside checks of the archive and restores.

**How it showed.** The withdrawn token or secret got 200, and the present one was refused.

**Cause.** A restored guest took its credentials from the copy that it came from.

**Mend.** Every start passes `Withdrawals::bring_up_to_date`, and a replay takes them from the last run. See [the design](../what-is-withdrawn-stays-withdrawn.md).

**Test.** `cluster.withdrawn`

**Cost.** One more write for each withdrawal. A file with a withdrawn secret needs `--secret` or `--unset-secret`.
