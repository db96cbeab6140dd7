# A forgery that no client could see

Found by: CI.

**How it showed.** The forgery `two_inputs_get_one_seq` of `tests/promises` failed a run.

**Cause.** It gave a payment the number 1. If no client had seen that number, the forged record had no two alike.

**Mend.** It copies the number of a payment whose reply is in the record.

**Test.** The forgery itself, which `one-order` must catch.

**Cost.** None.
