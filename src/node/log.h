// A node's log: one JSON object a line, on stderr.
#pragma once

#include <string>

namespace tercet::node {

class Log {
 public:
  Log(std::string role, std::string node) : role_(std::move(role)), node_(std::move(node)) {}

  void info(const std::string& message) const { write("info", message); }
  void warning(const std::string& message) const { write("warning", message); }
  void error(const std::string& message) const { write("error", message); }

 private:
  void write(const char* level, const std::string& message) const;

  std::string role_;
  std::string node_;
};

}  // namespace tercet::node
