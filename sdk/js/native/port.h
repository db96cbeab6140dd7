// What QuickJS needs of a C library and WASI's lacks. It is included before each of its sources.
#ifndef TERCET_JS_PORT_H
#define TERCET_JS_PORT_H

#include <fenv.h>
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>

// That name selects an engine with no threads and no computed goto, which WebAssembly lacks too.
#define EMSCRIPTEN
#define CONFIG_STACK_CHECK

// WebAssembly only rounds to the nearest, and toFixed() needs the other two ways to break a tie.
#define FE_DOWNWARD 1
#define FE_UPWARD 2
int port_set_rounding(int direction);
#define fesetround port_set_rounding

// Rounds in that direction, and writes integers without the cost of the general function.
int port_snprintf(char* buffer, size_t size, const char* format, ...);
#define snprintf port_snprintf

#endif  // TERCET_JS_PORT_H
