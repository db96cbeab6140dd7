#include "host/storage/file_name.h"

#include <algorithm>
#include <charconv>

namespace tercet::storage {

std::string file_name(std::string_view prefix, uint64_t number) {
  return fmt::format("{}-{:016x}", prefix, number);
}

Result<std::vector<uint64_t>> list_numbers(Disk& disk, std::string_view prefix) {
  const auto names = disk.list();
  TERCET_TRY(names);
  std::vector<uint64_t> numbers;
  for (const std::string& name : *names) {
    if (name.size() <= prefix.size() || !name.starts_with(prefix)) continue;
    uint64_t number = 0;
    std::from_chars(name.data() + prefix.size() + 1, name.data() + name.size(), number, 16);
    if (name == file_name(prefix, number)) numbers.push_back(number);
  }
  std::sort(numbers.begin(), numbers.end());
  return numbers;
}

}  // namespace tercet::storage
