#include "platform/loop/fair_pool.h"

#include <atomic>
#include <future>
#include <list>

#include "support/loop_test.h"

namespace tercet::net {
namespace {

class FairPoolTest : public test::LoopTest {
 protected:
  // Its jobs keep their threads until it is opened.
  struct Gate {
    std::promise<void> opening;
    std::shared_future<void> opened = opening.get_future().share();
    std::atomic<size_t> begun = 0;
    bool is_open = false;
  };

  ~FairPoolTest() override {
    for (Gate& gate : gates) open(gate);
  }

  static void open(Gate& gate) {
    if (!std::exchange(gate.is_open, true)) gate.opening.set_value();
  }
  Gate& hold(const std::string& tenant, const std::string& partner, size_t jobs) {
    Gate& gate = gates.emplace_back();
    const auto work = [&gate, opened = gate.opened] {
      ++gate.begun;
      opened.wait();
    };
    for (size_t job = 0; job < jobs; ++job) pool.submit(tenant, partner, work, [this] { ++ended; });
    return gate;
  }
  void add(const std::string& tenant, const std::string& partner) {
    pool.submit(
        tenant, partner, [] {}, [=, this] { order.push_back(tenant + " " + partner); });
  }

  std::list<Gate> gates;
  size_t ended = 0;
  std::vector<std::string> order;
  FairPool pool{loop};
};

TEST_F(FairPoolTest, APartnerLeavesAThreadToItsTenantAndATenantToOthers) {
  Gate& merchant = hold("ann", "merchant", 100);
  add("ann", "bank");
  ASSERT_TRUE(eventually([&] { return order.size() == 1 && merchant.begun == 2; }));
  Gate& another = hold("ann", "another merchant", 100);
  add("bob", "bank");
  ASSERT_TRUE(eventually([&] { return order.size() == 2 && another.begun == 1; }));
  EXPECT_EQ(merchant.begun, 2u);

  open(merchant);
  open(another);
  EXPECT_TRUE(eventually([&] { return ended == 200; }));
}

TEST_F(FairPoolTest, AFreeThreadGoesToTheTenantThatHasHadLeastTime) {
  const Gate &first = hold("cy", "one", 2), &second = hold("cy", "two", 1);
  Gate& dear = hold("ann", "merchant", 1);
  ASSERT_TRUE(eventually([&] { return first.begun + second.begun + dear.begun == 4; }));
  add("ann", "merchant");
  add("bob", "bank");
  open(dear);
  ASSERT_TRUE(eventually([&] { return order.size() == 2; }));
  EXPECT_THAT(order, testing::ElementsAre("bob bank", "ann merchant"));
}

}  // namespace
}  // namespace tercet::net
