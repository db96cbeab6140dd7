#include "protocol/archive/register_patch.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/base/codec.h"

namespace tercet::archive {
namespace {

RegisterEntries entries_of_size(size_t count, size_t bytes) {
  RegisterEntries entries;
  const SharedBytes value(Bytes(bytes, 'x'));
  while (entries.size() < count) entries.push_back({fmt::format("{:06}", entries.size()), value});
  return entries;
}

RegisterPatch next_patch(const RegisterEntries& copy, const RegisterEntries& source) {
  return patch_for(digests_of(copy, 7), source, digests_of(source, 7));
}

TEST(RegisterPatch, ItCarriesLittleMoreThanWhatDiffers) {
  const RegisterEntries source = entries_of_size(10'000, 4096);
  RegisterEntries copy = source;
  EXPECT_TRUE(next_patch(copy, source).entries.empty());

  copy.erase(copy.begin() + 5);
  copy[500].value = SharedBytes("older");
  copy.push_back({"deleted since", SharedBytes("")});
  EXPECT_EQ(changes_between(copy, source).size(), 3u);
  const RegisterPatch patch = next_patch(copy, source);
  EXPECT_TRUE(patch.is_last);
  EXPECT_LT(patch.entries.size(), 60u);
  apply_patch(patch, copy);
  EXPECT_TRUE(changes_between(copy, source).empty());
}

TEST(RegisterPatch, ALargeCopyComesInPiecesAndEndsAsItsSourceIsByThen) {
  RegisterEntries source = entries_of_size(20'000, 4096), copy;
  size_t patches = 0;
  for (bool is_last = false; !is_last; ++patches) {
    ASSERT_LT(patches, 30u);
    source.erase(source.begin() + 100);
    source[patches].value = SharedBytes("newer");
    RegisterPatch patch = next_patch(copy, source);
    EXPECT_LT(encode(patch).size(), kRegisterPatchBytes * 9 / 8);
    is_last = patch.is_last;
    apply_patch(std::move(patch), copy);
  }
  EXPECT_TRUE(encode(copy) == encode(source));
}

}  // namespace
}  // namespace tercet::archive
