# A renamed crate upgraded to old code

Script: `renamed-crate-upgrades-to-old-code`. Found by: a model's outside check of 6b688480.

**How it showed.** The crate of a Rust project was renamed. `make upgrade` then compiled the new code, sent the old module, and succeeded.

**Cause.** The Makefile copied `guest.wasm` by that name, and an earlier build had left one there.

**Fix.** `Cargo.toml` names the binary apart from the package, and the Makefile builds it with `--bin guest`. So the package can be renamed, and a renamed binary is an error.

**The same mistake elsewhere.** C's Makefile missed a change to `sdk/` or to a header in a subfolder, and a deleted source. It now always compiles. JavaScript's missed a changed `package-lock.json`. In every language, a changed `NAME` built one module while `tercet.toml` sent the last one. `guest.mk` now refuses a manifest's module that is older than what it has just built.

**Test.** `test_make_never_hands_on_what_an_earlier_build_left`, in each language.

**Cost.** A C project is compiled at each `make`. An existing project must take the changes to its own Makefile by hand.
