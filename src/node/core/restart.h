#pragma once

#include "common/base/result.h"

namespace tercet::node {

// Replaces this process with a new run of its own command line, under the same process id. It
// returns only if that fails.
Error restart_process();

}  // namespace tercet::node
