# JavaScript lacked zones that Node has

Script: `javascript-lacks-zones-that-node-has`. Found by: a model's outside check of 6b688480.

**How it showed.** `Intl` refused names such as `America/Montreal`, and date libraries turned that into an invalid date.

**Cause.** ICU lists each zone under one name, and our own list of other names was short.

**Fix.** `icu/zone_names.mjs` has the rest of IANA's names and ICU's short ones. Each points to its zone's table. They are listed, and not read from the machine, so that a build needs only Node.

**Test.** `test_each_name_of_a_zone_is_taken_as_in_node` tries every name of the machine's own database.

**Cost.** None, since the other names that had their own tables now share them.
