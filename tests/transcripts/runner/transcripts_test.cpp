// Plays each transcript's commands, and compares the file with the one that they produce.
#include <fmt/ranges.h>

#include <iterator>

#include "support/expected_file.h"
#include "transcripts/runner/scenario.h"
#include "transcripts/runner/schedule_scenario.h"

namespace tercet::transcript {
namespace {

constexpr std::string_view kSeparator = "----";

std::vector<std::string> words_of(const std::string& line) {
  std::istringstream stream(line);
  return {std::istream_iterator<std::string>(stream), {}};
}

// `expect` and `expect-no` hold a story to its point, even when its output is being rewritten.
void execute(auto& scenario, const std::string& line) {
  SCOPED_TRACE(line);
  const std::vector<std::string> words = words_of(line);
  const std::string& command = words.at(0);
  const auto arguments = std::span(words).subspan(1);
  if (command == "expect" || command == "expect-no") {
    const std::string& printed = scenario.printer().lines();
    const bool found = printed.find(fmt::format("{}", fmt::join(arguments, " "))) != Bytes::npos;
    EXPECT_EQ(found, command == "expect") << printed;
  } else {
    EXPECT_NO_THROW(scenario.execute(command, arguments));
  }
}

// The same transcript, with what each paragraph of commands prints now below its separator.
std::string play(auto&& scenario, const std::string& transcript) {
  std::string played;
  bool in_output = false;
  std::istringstream lines(transcript + "\n");
  for (std::string line; std::getline(lines, line);) {
    if (line.empty()) {
      const std::string& printed = scenario.printer().lines();
      if (std::exchange(in_output, false) || !printed.empty()) {
        played += fmt::format("{}\n{}", kSeparator, printed.empty() ? "(nothing)\n" : printed);
      }
      scenario.printer().clear();
    }
    in_output = in_output || line == kSeparator;
    if (in_output) continue;
    played += line + "\n";
    if (!line.empty() && !line.starts_with('#')) execute(scenario, line);
  }
  played.pop_back();
  return played;
}

std::vector<std::string> transcripts_in(const std::string& folder) {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    if (file.path().extension() == ".transcript") names.push_back(file.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

void expect_as_written(auto&& scenario, const std::string& folder, const std::string& name) {
  const std::string path = fmt::format("{}/{}.transcript", folder, name);
  test::expect_file(path, play(scenario, test::read_text(path)),
                    "If the protocol is meant to change so, run `make rewrite-expected`, and check "
                    "that the transcript's comments are still true.");
}

class Transcript : public testing::TestWithParam<std::string> {};
class ScheduleTranscript : public Transcript {};

TEST_P(Transcript, PlaysAsWritten) { expect_as_written(Scenario(), TRANSCRIPTS, GetParam()); }

TEST_P(ScheduleTranscript, PlaysAsWritten) {
  expect_as_written(ScheduleScenario(), TRANSCRIPTS "/schedule", GetParam());
}

INSTANTIATE_TEST_SUITE_P(, Transcript, testing::ValuesIn(transcripts_in(TRANSCRIPTS)),
                         [](const auto& each) { return each.param; });
INSTANTIATE_TEST_SUITE_P(, ScheduleTranscript,
                         testing::ValuesIn(transcripts_in(TRANSCRIPTS "/schedule")),
                         [](const auto& each) { return each.param; });

}  // namespace
}  // namespace tercet::transcript
