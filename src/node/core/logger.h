// A node's log: one JSON object a line, on stderr.
#pragma once

#include <string>

namespace tercet::node {

// Whatever any part of the process then gives to spdlog comes out in this form too.
class Logger {
 public:
  Logger(std::string role, std::string node);

  void info(const std::string& message) const;
  void warning(const std::string& message) const;
  void error(const std::string& message) const;
};

}  // namespace tercet::node
