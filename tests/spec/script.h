// Carries out the commands of a .wast script that wast2json has converted.
#pragma once

#include <filesystem>
#include <span>

namespace tercet::wasm::spec {

struct Tally {
  size_t passed = 0;
  size_t failed = 0;  // Assertions and other commands alike.
  size_t text_only = 0;
};

// The scripts run one after another in one world. Failures are printed.
void run_scripts(std::span<const std::filesystem::path> converted, bool as_machine_code,
                 Tally& tally);

}  // namespace tercet::wasm::spec
