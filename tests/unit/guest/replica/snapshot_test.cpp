#include "common/base/codec.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

const Sent kTransfer{"/transfer", R"({"from":1,"to":2,"amount":5})", "key"};

TEST(Snapshot, CostsWhatChangedAndNotWhatTheGuestHolds) {
  const auto core_size_holding = [](size_t mebibytes) {
    Driver driver("payments", usual_spec({fmt::format("STATE_MIB={}", mebibytes)}));
    driver.run_for(1s);
    driver.snapshot();
    EXPECT_GT(driver.deltas().back().data.size(), mebibytes << 20);
    driver.ask(kTransfer);
    driver.snapshot();
    EXPECT_LT(driver.deltas().back().pages.size(), 10);
    return driver.deltas().back().core.size();
  };
  // The core has the process as it is, and as it was at its savepoint. Each has its cache model,
  // which also has a bit for each page that was ever touched.
  const auto size_beside_the_model = [&](size_t mebibytes) {
    constexpr size_t kBytesPerPage = 24, kMostPages = 1024;
    return core_size_holding(mebibytes) -
           2 * kBytesPerPage * std::min((mebibytes << 20) / kPageSize, kMostPages);
  };
  EXPECT_LT(size_beside_the_model(8), 2 * 1200);
  EXPECT_LT(size_beside_the_model(8), size_beside_the_model(2) + 2 * 300);
}

TEST(Snapshot, OfAnIdleGuestDoesNotChangeWithTime) {
  Driver driver("probe");
  driver.ask({"/"});
  const Digest hash = driver.snapshot();
  driver.run_for(1h);
  EXPECT_EQ(driver.snapshot(), hash);
}

TEST(Snapshot, HashRemembersADeliveryThatLeftNoOtherTrace) {
  const auto hash_after = [](ByteView ignored_result) {
    Driver driver("probe");
    driver.deliver(CallResult{9, {200, "", ignored_result}});
    driver.run_for(1s);
    return driver.snapshot();
  };
  EXPECT_EQ(hash_after("a"), hash_after("a"));
  EXPECT_NE(hash_after("a"), hash_after("b"));
}

TEST(Snapshot, IsRefusedIfAnyPartIsDamaged) {
  Driver driver("payments");
  driver.ask(kTransfer);
  const Digest hash = driver.snapshot();
  const auto survives = [&](auto damage) {
    std::vector<Delta> deltas = driver.deltas();
    damage(deltas[0]);
    return driver.rebuild(deltas, hash).has_value();
  };
  EXPECT_TRUE(survives([](Delta&) {}));
  EXPECT_FALSE(survives([](Delta& delta) { delta.core[delta.core.size() / 2] ^= 1; }));
  EXPECT_FALSE(survives([](Delta& delta) { delta.core.clear(); }));
  EXPECT_FALSE(survives([](Delta& delta) { delta.data.front() ^= 1; }));
  EXPECT_FALSE(survives([](Delta& delta) { delta.data.back() ^= 1; }));
  EXPECT_FALSE(survives([](Delta& delta) { delta.data.pop_back(); }));
  EXPECT_FALSE(survives([](Delta& delta) { delta.pages[0] = ~0u; }));
  EXPECT_FALSE(survives([](Delta& delta) { std::swap(delta.pages[0], delta.pages[1]); }));
}

TEST(Scrub, FindsABitThatFlippedWhereTheGuestNeverLooks) {
  Driver driver("payments");
  driver.ask(kTransfer);
  driver.snapshot();
  EXPECT_TRUE(driver.replica().scrub(1));
  driver.replica().corrupt(8 * 700'000);
  EXPECT_FALSE(driver.replica().scrub(1));
}

TEST(Scrub, AnInjectedBitIsFoundEvenWhereTheGuestWritesNext) {
  const auto large = [](char filler) {
    return Sent{"/transfer",
                R"({"from":1,"to":2,"amount":5,"note":")" + std::string(40'000, filler) + "\"}"};
  };
  // Empty if the scrubber found something.
  const auto hash_after = [&](std::optional<uint64_t> bit) -> std::optional<Digest> {
    Driver driver("payments");
    driver.ask(large('a'));
    driver.snapshot();
    if (bit) driver.replica().corrupt(*bit);
    driver.send(large('b'));
    driver.run_for(1s);
    const Digest hash = driver.snapshot();
    return driver.replica().scrub(1) ? std::optional(hash) : std::nullopt;
  };
  const std::optional<Digest> right = hash_after(std::nullopt);
  ASSERT_TRUE(right);
  for (uint64_t byte = 0; byte < 1'300'000; byte += 10'007) {
    EXPECT_NE(hash_after(8 * byte), right) << byte;
  }
}

TEST(Scrubbing, FindsAFlippedBitOutsideThePagesOfAnIdleGuest) {
  Driver driver("puppet");
  driver.send({"/sleep/900000000"});
  const SharedBytes waiting(encode(Sent{"/count", "100"}.input()));
  driver.replica().deliver(100, driver.now(), waiting);
  driver.run_for(1ms);
  driver.snapshot();
  driver.run_for(1ms);
  driver.replica().skip_to(driver.now());
  driver.replica().raise_format(test::tested_format());
  EXPECT_TRUE(driver.replica().scrub(1));

  const_cast<char&>(waiting.view().back()) ^= 1;
  driver.replica().set_clocks({.slowdown = 1});
  EXPECT_FALSE(driver.replica().scrub(1));
}

TEST(Scrubbing, FindsAFlippedBitInAnOpenCallOfAnIdleGuest) {
  Driver driver("puppet");
  driver.ask({"/call", "http://bank.test/"});
  driver.snapshot();
  driver.replica().hold({driver.now(), driver.now() + 8ms});
  EXPECT_TRUE(driver.replica().scrub(1));
  const_cast<char&>(driver.replica().open_outputs().front().payload.view().back()) ^= 1;
  driver.replica().hold({driver.now() + 8ms, driver.now() + 16ms});
  EXPECT_FALSE(driver.replica().scrub(1));
}

}  // namespace
}  // namespace tercet::replica
