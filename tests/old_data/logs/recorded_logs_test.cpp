// Seats of release 0.3.0 and of this one vote together during a rolling upgrade, and archives keep
// its logs. So each log that it recorded must give the same hashes here. See ../README.md.
#include <gtest/gtest.h>

#include <filesystem>

#include "common/base/files.h"
#include "old_data/logs/player.h"
#include "wasm_kit/engines.h"

namespace tercet::recorded {
namespace {

const std::filesystem::path kFolder = RECORDED_LOGS;

std::vector<std::string> names_of_logs() {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(kFolder / "logs"))
    names.push_back(file.path().filename());
  std::ranges::sort(names);
  return names;
}

SharedProgram load(bool as_machine_code, const std::string& name) {
  static std::map<std::pair<std::string, bool>, SharedProgram> programs;
  SharedProgram& program = programs[{name, as_machine_code}];
  if (program) return program;
  program = read_file(kFolder / "modules" / name).and_then(replica::load_program).value();
  if (as_machine_code) wasm::kit::give_machine_code(replica::module_of(*program));
  return program;
}

class RecordedLog : public testing::TestWithParam<std::string> {
 protected:
  static void play(bool as_machine_code, bool restores) {
    const auto log = read_file(kFolder / "logs" / GetParam()).and_then(decode_log).value();
    ASSERT_TRUE(std::holds_alternative<Hashes>(log.back()));
    LogPlayer player(log, std::bind_front(load, as_machine_code));
    for (size_t step = 0; step < log.size(); ++step) {
      Result<> played = player.play(log[step]);
      if (played && restores && std::holds_alternative<Hashes>(log[step]))
        played = player.play(player.snapshot());
      ASSERT_TRUE(played) << "At step " << step << " of " << log.size() << ", "
                          << played.error().message;
    }
  }
};

TEST_P(RecordedLog, GivesTheSameHashes) { play(/*as_machine_code=*/false, /*restores=*/false); }

TEST_P(RecordedLog, GivesThemFromEachSnapshotAndAsMachineCode) {
  play(wasm::kit::can_run_machine_code(), /*restores=*/true);
}

INSTANTIATE_TEST_SUITE_P(Format5, RecordedLog, testing::ValuesIn(names_of_logs()),
                         [](const auto& log) { return log.param; });

}  // namespace
}  // namespace tercet::recorded
