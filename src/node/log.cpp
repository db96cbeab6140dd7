#include "node/log.h"

#include <fmt/chrono.h>

#include <cstdio>

#include "base/json.h"
#include "base/time.h"

namespace tercet::node {
namespace {

struct Line {
  std::string time;
  std::string level;
  std::string role;
  std::string node;
  std::string message;

  TERCET_FIELDS(time, level, role, node, message)
};

}  // namespace

void Log::write(const char* level, const std::string& message) const {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const std::string time = fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(now / 1s), now % 1s / 1ms);
  // Not fmt::print, which throws: a full disk under the log is no reason to stop.
  std::fputs((json::print(Line{time, level, role_, node_, message}) + '\n').c_str(), stderr);
}

}  // namespace tercet::node
