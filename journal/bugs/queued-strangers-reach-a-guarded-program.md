# Queued strangers reach a guarded program

Open for a forced upgrade. Script: `queued-strangers-reach-a-guarded-program`

Found by: a model's check of [the mend for held strangers](held-strangers-reach-a-guarded-program.md).

**How it showed.** The new program answered a dozen requests with the former token, which were queued behind a handler of 1.5 s. So it did one of 16 MB to an idle guest. The token was in force when they came.

**Cause.** The gateway keeps requests back only from 250 ms before the upgrade is logged. Replicas check no token.

**Options.** Both were reasoned, and neither was built. To log the upgrade only once earlier requests are taken would hang `--force`, which is for a guest that takes none. To have replicas refuse them would break a 202 that was rightly given. `tercet caller-token` some seconds before the upgrade avoids it.

**Mend.** In format 6 [the old program takes them](../an-upgrade-changes-no-token.md), unless the upgrade is forced.

**Test.** `ASlowGuestsUpgradeWithAToken.*`
