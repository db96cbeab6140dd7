// Runs the WebAssembly specification's own test suite, which is not part of this repository.
#include <fmt/core.h>

#include <cstdlib>
#include <filesystem>

#include "common/base/check.h"
#include "script.h"
#include "wasm_kit/engines.h"

namespace {

namespace fs = std::filesystem;

constexpr int kSkipped = 77;
constexpr size_t kApplicableAssertions = 26'060;
constexpr const char* kSuiteCommit = "1782235239ddebaf2cb079b00fdaa2d2c4dedba3";

fs::path convert(const fs::path& script, const fs::path& scratch) {
  const fs::path converted = scratch / script.filename().replace_extension(".json");
  const std::string command =
      fmt::format("wast2json --disable-simd '{}' -o '{}'", script.string(), converted.string());
  TERCET_CHECK(std::system(command.c_str()) == 0);
  return converted;
}

}  // namespace

int main(int argc, char** argv) {
  const bool as_machine_code = argc == 5 && std::string_view(argv[4]) == "--machine-code";
  if (as_machine_code && !tercet::wasm::kit::can_run_machine_code()) {
    fmt::print("Skipped: this processor cannot run machine code.\n");
    return kSkipped;
  }
  if (argc != 4 && !as_machine_code) {
    fmt::print(stderr,
               "usage: spec_test SUITE_FOLDER SPECTEST_WAST SCRATCH_FOLDER [--machine-code]\n");
    return 2;
  }
  const char* chosen = std::getenv("TERCET_WASM_SPEC");
  const fs::path suite = chosen ? chosen : argv[1];
  if (!fs::is_directory(suite)) {
    fmt::print(
        "Skipped: there is no folder {}.\nSet TERCET_WASM_SPEC, in the environment or for CMake, "
        "to test/core of https://github.com/WebAssembly/spec at commit {}.\n",
        suite.string(), kSuiteCommit);
    return kSkipped;
  }

  const fs::path scratch = argv[3];
  fs::create_directories(scratch);
  const fs::path host = convert(argv[2], scratch);
  tercet::wasm::spec::Tally tally;
  for (const fs::path& script : fs::directory_iterator(suite)) {
    if (script.extension() != ".wast") continue;
    const fs::path scripts[] = {host, convert(script, scratch)};
    run_scripts(scripts, as_machine_code, tally);
  }
  fs::remove_all(scratch);

  fmt::print("{} of {} assertions passed, {} failed. {} more concern only the text format.\n",
             tally.passed, kApplicableAssertions, tally.failed, tally.text_only);
  return tally.failed == 0 && tally.passed == kApplicableAssertions ? 0 : 1;
}
