# In JavaScript, axios sent an empty payment

Script: `javascript-axios-sends-an-empty-payment`

Found by: a tester.

**How it showed.** Given a `URLSearchParams`, axios sent `{}` as the body, or left the query out. lodash took any two URLs for equal.

**The cause.** Packages tell kinds by `Object.prototype.toString`, which said `[object Object]` for each of the runtime's classes.

**The mend.** Each class has its `Symbol.toStringTag`, and so have `crypto` and `crypto.subtle`. `process` has none, or packages would take the runtime for Node.

**The test.** `kindsOfObjects` in `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** None.
