# The build of JavaScript renamed classes

Script: `javascript-renames-a-class`

Found by: a tester of JavaScript.

**How it showed.** An error took its name from its class `Declined`, and was called `_Declined`.

**The cause.** esbuild renames a class that names itself, or whose name another module has.

**The mend.** The build has it keep names.

**The test.** `namesOfClasses` in `tests/languages/javascript/standard.js`.

**The cost.** Each closure that has a name is given it by a call. A transfer in the Hono ledger counts 823,000 instructions, where it counted 736,000.
