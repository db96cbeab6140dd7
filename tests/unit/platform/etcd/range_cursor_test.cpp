#include "platform/etcd/range_cursor.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace tercet::etcd {
namespace {

struct Listed {
  std::vector<std::string> keys;
  size_t walked = 0;  // Like etcd, the whole range for each request.
  size_t requests = 0;
};

Listed list_from(const std::vector<std::string>& sorted, const std::string& prefix, size_t limit) {
  Listed listed;
  RangeCursor cursor(prefix);
  for (bool has_more = true; has_more; ++listed.requests) {
    const std::string end_key = end_of_prefix(cursor.scope());
    const auto first = std::ranges::lower_bound(sorted, cursor.first_key());
    const auto end = end_key.empty() ? sorted.end() : std::ranges::lower_bound(sorted, end_key);
    const auto count = static_cast<size_t>(end - first);
    RangePage page{.more = count > limit};
    for (auto at = first; at != end && page.items.size() < limit; ++at) {
      page.items.push_back({*at});
      listed.keys.push_back(*at);
    }
    listed.walked += count;
    has_more = cursor.advance(page);
  }
  return listed;
}

TEST(RangeCursor, ALongListingTakesStepsInProportionToItsKeys) {
  std::vector<std::string> keys;
  for (const char* kind : {"books/for-merchant-", "quotas/merchant-"}) {
    for (int tenant = 0; tenant < 400'000; ++tenant)
      keys.push_back(fmt::format("/state/{}{}", kind, tenant));
  }
  std::ranges::sort(keys);
  const Listed listed = list_from(keys, "/state/", 1000);
  EXPECT_TRUE(listed.keys == keys);
  EXPECT_LT(listed.walked, 50 * keys.size());  // Whole ranges take 400 for each.
  EXPECT_LT(listed.requests, 3 * keys.size() / 1000);
}

TEST(RangeCursor, ItListsEachKeyOfThePrefixOnceWhateverItsBytes) {
  std::mt19937 random(1);
  const std::string letters{'\0', 'a', 'b', '\xfe', '\xff'};
  for (int round = 0; round < 200; ++round) {
    std::vector<std::string> keys(2000);
    for (std::string& key : keys) {
      for (size_t left = 1 + random() % 9; left > 0; --left) key += letters[random() % 5];
    }
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    const std::string prefix(round % 3, letters[random() % 5]);
    const Listed listed = list_from(keys, prefix, 1 + random() % 4);
    std::erase_if(keys, [&](const std::string& key) { return !key.starts_with(prefix); });
    ASSERT_EQ(listed.keys, keys);
  }
}

}  // namespace
}  // namespace tercet::etcd
