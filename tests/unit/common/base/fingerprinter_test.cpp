#include "common/model/fingerprinter.h"

#include <gtest/gtest.h>

#include <set>

namespace tercet {
namespace {

Fingerprinter keyed_by(ByteView seed) { return Fingerprinter(derive_secret(seed, "test")); }

// Around the ends of a pair of words, of a block, and of the first buffer of compressed blocks.
constexpr size_t kSizes[] = {1, 15, 16, 17, 255, 256, 257, 700, 16'127, 16'129, 40'000};

TEST(Fingerprinter, DependsOnEveryByte) {
  const Fingerprinter fingerprint = keyed_by("seed");
  for (const size_t size : kSizes) {
    Bytes text(size, '\0');
    std::set<uint64_t> seen{fingerprint({text})};
    const size_t stride = size > 1000 ? 61 : 1;
    for (size_t after = 0; after < size; after += stride) {
      char& byte = text[size - 1 - after];
      byte = 1;
      ASSERT_TRUE(seen.insert(fingerprint({text})).second) << size << " " << after;
      byte = 0;
    }
  }
}

TEST(Fingerprinter, DependsOnLengthsAndOnWhereTextsAreDivided) {
  const Fingerprinter fingerprint = keyed_by("seed");
  std::set<uint64_t> seen;
  for (size_t first = 0; first < 40; ++first) {
    for (size_t second = 0; second < 40; ++second) {
      ASSERT_TRUE(seen.insert(fingerprint({Bytes(first, '\0'), Bytes(second, '\0')})).second);
    }
  }
}

TEST(Fingerprinter, DependsOnTheOrderOfWordsAndOfBlocks) {
  const Fingerprinter fingerprint = keyed_by("seed");
  for (const size_t size : {8, 16, 256}) {
    const Bytes a(size, 'a'), b(size, 'b');
    EXPECT_NE(fingerprint({a + b}), fingerprint({b + a})) << size;
  }
}

// Key tables and backups hold fingerprints. This number is what 0.3.0 gives.
TEST(Fingerprinter, GivesWhatItAlwaysHas) {
  const Fingerprinter fingerprint = keyed_by("seed");
  Bytes text;
  uint64_t all = 0;
  for (size_t size = 0; size < 40'000; size += size < 600 ? 1 : 997) {
    while (text.size() < size) text += static_cast<char>(text.size() * 131 % 251);
    all = all * 31 + fingerprint({"POST", ByteView(text).substr(size / 3), text});
  }
  EXPECT_EQ(all, 11738971257178290467U);
}

TEST(Fingerprinter, DependsOnTheSecret) {
  EXPECT_EQ(keyed_by("one")({"text"}), keyed_by("one")({"text"}));
  EXPECT_NE(keyed_by("one")({"text"}), keyed_by("two")({"text"}));
}

}  // namespace
}  // namespace tercet
