#include "golden/checker/listing.h"

#include <cxxabi.h>
#include <fmt/ranges.h>

#include "support/expected_file.h"

namespace tercet::golden {
namespace {

constexpr size_t kBytesPerLine = 12;

Bytes bytes_in(const std::string& listing) {
  Bytes bytes;
  std::istringstream lines(listing);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    for (std::string word; words >> word;) {
      const size_t count = word.starts_with("00*") ? std::stoul(word.substr(3)) : 1;
      bytes.append(count, static_cast<char>(std::stoi(word, nullptr, 16)));
    }
  }
  return bytes;
}

}  // namespace

std::string name_of(const std::type_info& type) {
  const std::unique_ptr<char, decltype(&std::free)> demangled(
      abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr), &std::free);
  const std::string name = demangled.get();
  return name.substr(name.rfind(':') + 1);
}

void Listing::heading(const std::string& title) {
  text_ += fmt::format("{}# {}\n", text_.empty() ? "" : "\n", title);
}

void Listing::add_bytes(ByteView bytes, const std::string& meaning) {
  for (bool first = true; !bytes.empty(); first = false) {
    const size_t zeros = std::min(bytes.find_first_not_of('\0'), bytes.size());
    const ByteView part = bytes.substr(0, std::max(zeros, kBytesPerLine));
    const std::vector<uint8_t> numbers(part.begin(), part.end());
    const std::string hex = zeros >= kBytesPerLine ? fmt::format("00*{}", zeros)
                                                   : fmt::format("{:02x}", fmt::join(numbers, " "));
    text_ += first ? fmt::format("{:<{}} # {}\n", hex, 3 * kBytesPerLine, meaning) : hex + "\n";
    bytes.remove_prefix(part.size());
  }
}

Bytes golden_bytes(const std::string& name) {
  return bytes_in(test::read_text(GOLDEN_FILES "/" + name));
}

std::string advice(const std::string& version) {
  return fmt::format(
      "A format has changed, unless only names differ. If that is meant, raise its version ({}) "
      "unless that was done since the last release, and then run `make rewrite-expected`.",
      version);
}

Bytes check_golden(const std::string& name, const std::string& version, const Bytes& written,
                   const std::function<void(const SharedBytes&, Listing&)>& read) {
  const auto list = [&](const Bytes& bytes) {
    Listing listing;
    EXPECT_NO_THROW(read(SharedBytes(bytes), listing)) << advice(version);
    return listing.text();
  };
  const std::string path = GOLDEN_FILES "/" + name;
  test::expect_file(path, list(written), advice(version));
  if (testing::Test::HasFailure()) return written;

  const std::string golden = test::read_text(path);
  Bytes bytes = bytes_in(golden);
  EXPECT_EQ(to_hex(bytes), to_hex(written)) << "what was read is not all that was written";
  EXPECT_EQ(list(bytes), golden);
  return bytes;
}

}  // namespace tercet::golden
