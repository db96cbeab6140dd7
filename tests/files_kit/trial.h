// Plays any bytes as calls to a file system, and stops the process if one of these fails to hold:
//
// - With plain paths, it allows what the Model allows, and ends up with the same content.
// - A call that fails changes no page.
// - One that is mounted anew before each call gives the same results, costs and pages.
// - Whatever is done to its tables, it refuses to mount or else goes on working.
#pragma once

#include "common/base/bytes.h"

namespace tercet::files::kit {

// Returns how many of the calls succeeded.
size_t run_trial(ByteView script);

}  // namespace tercet::files::kit
