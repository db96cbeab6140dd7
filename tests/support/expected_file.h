// Compares text with a file that is checked in. `make rewrite-expected` writes the file instead.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace tercet::test {

inline bool rewrites_expected_files() { return std::getenv("TERCET_REWRITE_EXPECTED") != nullptr; }

// Empty if there is no such file.
inline std::string read_text(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

inline void expect_file(const std::filesystem::path& path, const std::string& actual,
                        std::string_view advice) {
  if (rewrites_expected_files()) std::ofstream(path) << actual;
  const std::string expected = read_text(path);
  if (expected == actual) return;

  const auto lines = [](const std::string& text) {
    std::vector<std::string> all;
    std::istringstream stream(text);
    for (std::string line; std::getline(stream, line);) all.push_back(line);
    return all;
  };
  ADD_FAILURE() << path.string() << " differs:\n"
                << testing::internal::edit_distance::CreateUnifiedDiff(lines(expected),
                                                                       lines(actual))
                << advice;
}

}  // namespace tercet::test
