# C without the header ignores TZ

Found by: a model's outside check of the languages, as what was left after `tercet.h` began to refuse other zones.

**How it shows.** A C or SQLite program that does not include `tercet.h` gets UTC as its local time, whatever `TZ` says.

**Cause.** The C library for WASI has no zones. It never reads `TZ`, and its `localtime` calls nothing of the host, so the host sees no such program ask for local time.

**Not fixed.** One way was examined, and not built: to refuse a deployment whose `TZ` names another zone, if its module has the library's function `__secs_to_zone`.

- A small program that calls `localtime` has that name, and a ledger that includes `tercet.h` has not. But a plain `clang -O2` runs `wasm-opt` where that is installed, which drops all names.
- An upgrade that only sets `TZ` brings no module, and so is not checked.
- SQLite always links `localtime`, so sound programs that never use it would be refused too.

The refusal would be a guess that is wrong in both directions, so the known issue stays.
