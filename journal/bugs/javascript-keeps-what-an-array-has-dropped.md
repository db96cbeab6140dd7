# JavaScript kept what an array had dropped

Script: `javascript-keeps-what-an-array-has-dropped`

Found by: a tester.

**How it showed.** After `deposits.length = 0`, about half the elements of a sparse array were still there.

**The cause.** QuickJS walks the array's properties by index as it deletes them, and a deletion may move the rest down.

**The mend.** The walk begins again when they have moved.

**The test.** `sparseArraysThatShrink` in `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** None that can be measured.
