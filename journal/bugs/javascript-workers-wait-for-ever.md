# Workers that shared an async generator never finished

Script: `javascript-workers-wait-for-ever`, `javascript-map-of-ids-is-slow`

Found by: a tester of JavaScript.

Both came with [the new engine](javascript-wrong-answers.md), and are mended in `sdk/js/mends.mjs`.

**How it showed.** Four workers each ran `for await` over one generator, and two of them waited for ever at its end. And a `Map` of the ids from 0 to 2,999 was 30 times slower than one of larger ids.

**The causes.** A generator that had ended answered only the first request in its queue. Small numbers had hashes whose low bits were all the same.

**The mends.** The generator goes on through its queue, and a number's hash mixes all of its bits.

**The tests.** `sharedGenerators` in `tests/languages/javascript/standard.js`, and `test_small_numbers_are_as_good_keys_as_large_ones`.

**The cost.** None.
