// Quicker versions of the functions on which QuickJS spent most of a request. They use its private
// types, so engine.mjs appends this file to its source.
//
// Where a function is marked REPLACES(name), engine.mjs renames QuickJS's own to stock_name.
// journal/javascript.md has what each of them gained.
#define REPLACES(name)

// Each needs those before it.
// clang-format off
#include "allocator.h"
#include "properties.h"
#include "young_cycles.h"
#include "functions.h"
#include "json_reader.h"
#include "json_writer.h"
#include "operators.h"
#include "ascii_strings.h"
// clang-format on
