#include "guest/keys/key_index.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace tercet::replica {
namespace {

bool has(const KeyIndex& index, const Digest& name, KeyIndex::Place place) {
  return index.find(name, [&](KeyIndex::Place found) { return found == place; }) == place;
}

TEST(KeyIndex, KeepsExactlyWhatIsNotErasedHoweverNamesCrowd) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed());
  KeyIndex index(0);
  std::vector<Digest> names;
  std::vector<bool> is_kept;
  for (KeyIndex::Place place = 0; place < 300; ++place) {
    // Few tags, on both sides of the end of the slots, and zero among them.
    names.push_back({random() % 16 - 8, random() % 2});
    is_kept.push_back(true);
    index.insert(names[place], place);

    const auto victim = static_cast<KeyIndex::Place>(random() % names.size());
    index.erase(names[victim], victim);
    is_kept[victim] = false;
    for (KeyIndex::Place old = 0; old <= place; ++old) {
      ASSERT_EQ(has(index, names[old], old), is_kept[old]) << old << " after " << place;
    }
  }
}

TEST(KeyIndex, FindsNothingUnderAnotherName) {
  KeyIndex index(0);
  index.insert({1, 1}, 7);
  EXPECT_FALSE(has(index, {2, 1}, 7));
  EXPECT_FALSE(has(index, {1, 2}, 7));
}

}  // namespace
}  // namespace tercet::replica
