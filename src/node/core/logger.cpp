#include "node/core/logger.h"

#include <fmt/chrono.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "common/base/json.h"
#include "common/base/time.h"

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

class JsonFormatter final : public spdlog::formatter {
 public:
  explicit JsonFormatter(Line line) : line_(std::move(line)) {}

  void format(const spdlog::details::log_msg& entry, spdlog::memory_buf_t& out) override {
    const Duration time = entry.time.time_since_epoch();
    line_.time = fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), time % 1s / 1ms);
    line_.level = fmt::to_string(spdlog::level::to_string_view(entry.level));
    line_.message = fmt::to_string(entry.payload);
    fmt::format_to(std::back_inserter(out), "{}\n", json::print(line_));
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<JsonFormatter>(line_);
  }

 private:
  Line line_;
};

}  // namespace

Logger::Logger(std::string role, std::string node) {
  auto logger =
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(
      std::make_unique<JsonFormatter>(Line{.role = std::move(role), .node = std::move(node)}));
  spdlog::set_default_logger(std::move(logger));
}

void Logger::info(const std::string& message) const { spdlog::info(message); }
void Logger::warning(const std::string& message) const { spdlog::warn(message); }
void Logger::error(const std::string& message) const { spdlog::error(message); }

}  // namespace tercet::node
