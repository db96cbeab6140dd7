# JavaScript sent two Cookie headers

Script: `javascript-sends-two-cookie-headers`. Found by: a model's outside check of 6b688480.

**How it showed.** `Cookie` was appended twice, and the partner got two lines where Node sends one.

**Cause.** `Headers` keeps its lines as they were appended, and only reading joined them.

**Fix.** A plain call, a stored call and a webhook each leave with one line for each name. Go sends a line for each value natively too, and in C and Rust the program writes the lines.

**Test.** `test_every_kind_of_call_joins_a_repeated_header_and_names_no_encoding`

**Cost.** Each call compares its headers' names with each other.
