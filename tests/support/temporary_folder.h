#pragma once

#include <cstdlib>
#include <filesystem>

#include "common/base/check.h"

namespace tercet::test {

// Removed with all that it holds.
class TemporaryFolder {
 public:
  TemporaryFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "tercet-test-XXXXXX";
    TERCET_CHECK(mkdtemp(pattern.data()));
    path_ = pattern;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  ~TemporaryFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace tercet::test
