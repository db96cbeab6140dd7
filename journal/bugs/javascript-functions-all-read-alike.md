# JavaScript's functions all read alike

Script: `javascript-functions-all-read-alike`. Found by: a model's outside check of 6b688480.

**How it showed.** Every function's text was `[native code]`. A cache that was keyed by that text gave one rule's fee for another.

**Cause.** The build stripped the source from the bytecode.

**Fix.** The bundle is linked in once, and each function keeps its place in it. QuickJS's own way keeps a copy for each function, so nested ones would be copied once for each level, at every start.

The text is the bundle's, as with any bundler. It is formatted anew, and a parameter that hides a top-level name gets a number. The manual says so.

**Test.** The case `textOfFunctions` of `standard.js`.

**Cost.** A module, and its memory, grow by the size of its bundle, and by a small block for each function.
