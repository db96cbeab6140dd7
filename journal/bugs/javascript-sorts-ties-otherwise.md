# JavaScript sorted ties otherwise than Node

Script: `javascript-sorts-ties-otherwise`. Found by: a model's outside check of 6b688480.

**How it showed.** With a comparator that never says 0, a guest took other invoices for the oldest than Node does.

**Cause.** QuickJS uses a quicksort, which asks about other pairs than V8's sort does, and often the other way round.

**Fix.** `native/sorting.h` asks what Node 20 asks, in the same order: Tim Peters's merge sort for arrays, and a plain one for typed arrays. Any merge sort would have settled ties as Node does. It would still have differed for a comparator that says NaN for a missing field, or that looks at only one of its arguments, and both are common.

**Test.** The case `sortsWithLooseComparators` of `standard.js` compares the results and the sequence of questions with Node's.

**Cost.** A sort takes 6 more bytes for each element while it runs.
