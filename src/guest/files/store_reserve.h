// The end of a guest's quota is a reserve for booking the outcomes of calls that have left.
//
// Without one, a store that filled with 200 charges open could record none of them. So a store
// counts as full while it still has up to 4 MiB free. Commits go on into that reserve, but:
// - no new call leaves, unless it only reads (tercet_functions.cpp), and
// - no new request is delivered while a call that may write is open (engine.cpp), so that new
//   work cannot use the reserve up first.
//
// Both functions follow from the files' pages alone, and are free of charge.
#pragma once

#include "common/model/data_fill.h"
#include "guest/files/file_system.h"

namespace tercet::files {

// False for a guest that has no store.
bool is_store_full(FileSystem& files);
DataFill measure_fill(FileSystem& files);

// Whether a call with this method may have an outcome to book.
constexpr bool needs_reserve(ByteView method) { return method != "GET" && method != "HEAD"; }

}  // namespace tercet::files
