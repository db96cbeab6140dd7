// It is included before each of QuickJS's sources.
#ifndef TERCET_JS_PORT_H
#define TERCET_JS_PORT_H

// The C library's headers need `__wasi__`, so they come first.
#include <errno.h>
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

// Built for WASI, QuickJS never checks its stack, and deep recursion would be a trap and not an
// exception. The other name selects an engine that does check, with no threads and no computed
// goto, which WebAssembly lacks.
#undef __wasi__
#define EMSCRIPTEN

#endif  // TERCET_JS_PORT_H
