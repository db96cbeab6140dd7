// The C library for WASI, and Go's, have no time zones. They give UTC as the local time whatever TZ
// says, and ask the host nothing as they do. So such a program is refused before it starts.
#pragma once

#include <string>
#include <vector>

#include "common/base/result.h"
#include "guest/wasm/module.h"

namespace tercet::replica {

// Fails if `env` names another zone than UTC, and the module might pass UTC off as that zone.
Result<> check_time_zone(const wasm::Module& module, const std::vector<std::string>& env);

}  // namespace tercet::replica
