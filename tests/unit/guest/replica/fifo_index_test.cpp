#include "guest/keys/fifo_index.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tercet::replica {
namespace {

TEST(FifoIndex, FindsExactlyItsWindowHoweverHashesCrowdAndNumbersWrap) {
  constexpr size_t kCapacity = 100;
  constexpr uint64_t kFirst = (uint64_t{1} << 32) - 300;
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  FifoIndex index(kCapacity);
  std::vector<uint64_t> hashes;
  for (FifoIndex::Window window{kFirst, kFirst}; hashes.size() < 600;) {
    if (window.size() == kCapacity) window.begin += 1 + random() % 30;
    // Few tags, in the last buckets, so that they overflow into the first.
    hashes.push_back(~(random() % 2 << 61 | random() % 4));
    const uint64_t number = window.end++;
    index.insert(hashes.back(), number, window, [](uint64_t) { return false; });
    for (uint64_t old = kFirst; old <= number; ++old) {
      const auto is_it = [&](uint64_t found) { return found == old; };
      ASSERT_EQ(index.find(hashes[old - kFirst], window, is_it), old >= window.begin);
    }
  }
}

TEST(FifoIndex, CopiesOfOneItemFillOnlyOneBucket) {
  constexpr size_t kCopies = 10'000;
  FifoIndex index(kCopies);
  const FifoIndex::Window window{0, kCopies};
  for (uint64_t number = 0; number < kCopies; ++number) {
    index.insert(7, number, window, [](uint64_t) { return true; });
  }
  size_t shown = 0;
  index.find(7, window, [&](uint64_t) { return ++shown == 0; });
  EXPECT_EQ(shown, 12);
}

}  // namespace
}  // namespace tercet::replica
