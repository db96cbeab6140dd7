# An upgrade and a move failed a call that was carried out

Script: `upgrade-and-move-fail-a-paid-call`

Found by: a tester of the operator's tools

**How it showed.** A call was open when an upgrade took its origin off `--allow-call`. The guest then changed gateway. The partner charged and answered 200, and the guest heard that it had no leave to call there.

**The cause.** A new gateway sends open calls again, and checked them against the present settings.

**The mend.** The spec keeps the origins that its last upgrade took away, as `former_calls`. They are allowed only for a call that an earlier epoch may have sent, and that was made before that upgrade ended.
If a second upgrade has been tried since, or the guest's format is older, the call still fails. Its reason then says that the outcome is unknown.

**The test.** `test_a_call_that_was_open_when_an_upgrade_took_its_origin_away_gets_its_result`.

**The cost.** A field of the spec, in format 3.
