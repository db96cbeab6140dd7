# C without the header ignored TZ

Found by: a model's outside check of the languages, as what was left after `tercet.h` began to refuse other zones.

**How it showed.** A C or SQLite program that did not include `tercet.h` got UTC as its local time, whatever `TZ` said. So did a Go server with neither the SDK nor the overlay.

**Cause.** Those libraries have no zones on WASI. They never read `TZ`, and ask the host nothing, so the host sees no such program ask for local time.

**Fix.** A deployment, an upgrade or `tercet run` is refused if `TZ` names another zone than UTC and the module might ignore it. The module's data decides that. Both libraries have the text `UTC` there if their code for dates is linked, and our SDKs' messages about `TZ` show a program that heeds it. A tenant overrules the refusal with `TERCET_READS_TZ=1`.

The controller checks a module that comes with the command. The replicas check an upgrade that brings none, as its program is about to start. A restore and a restart after a crash are not checked, so a guest that already runs is never stranded.

**What was rejected.** To look for the function `__secs_to_zone` fails, since `wasm-opt` drops all names. To trust any module that imports from `tercet` misses C that declares its own imports. To refuse every `TZ` would stop Go programs that follow it.

**Tests.** `TimeZone.*` in `time_zone_test.cpp`, and `test_time_zones.py`.

**Cost.** A program that has code for dates but uses no local time is refused too, until it drops `TZ` or gives its word. A library that gives a local time without the text `UTC` would pass. None is known, but no Rust crate was tried.
