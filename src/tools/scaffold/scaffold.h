// A new project: one of sdk/templates, with its own copy of the SDK. Both are compiled in, so this
// works wherever the program is, and the project needs nothing of Tercet's to build.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace tercet::scaffold {

std::vector<std::string> languages();

// The guest is named after the folder, which must be empty or absent.
Result<> create_project(const std::filesystem::path& folder, const std::string& language);

}  // namespace tercet::scaffold
