# An upgrade and a move failed a call that was carried out

Script: `upgrade-and-move-fail-a-paid-call`

Found by: a tester of the operator's tools

**How it showed.** A call was open when an upgrade took its origin off `--allow-call`. The guest then changed gateway. The partner charged and answered 200, and the guest heard that it had no leave to call there.

**The cause.** A new gateway sends open calls again, and checked them against the present settings.

**The mend.** The spec keeps the origins that its upgrades took away, as `former_calls`, each with the guest's time at which that was. One is allowed only for a call that an earlier epoch may have sent, and that was made before then.
At first only the last upgrade's were kept, so a call that was open across two upgrades still failed.

**The tests.** `test_a_call_that_was_open_when_an_upgrade_took_its_origin_away_gets_its_result` and `test_so_does_one_that_is_open_across_two_upgrades`.

**The cost.** A field of the spec and one of a gateway's report, in format 3.
