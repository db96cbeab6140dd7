# The stop of a long-lived guest was forgotten as it was recorded

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** A guest outlived 300 others of its tenant, and was stopped. The archivers kept its data for good, and a restore said that replies might be missing.

**Cause.** Ended records were pruned in the order of their guests' starts, so this one went in the step that wrote it.

**Fix.** They are pruned in the order of their ends, and the step asserts that its own record stays. The start's number is kept, since it ranks namesakes.

**Test.** `TheRegister.ForgetsStopsInTheirOrderHoweverLongTheirGuestsLived`
