#include "controller/main/admission_queue.h"

#include <gmock/gmock.h>

namespace tercet::controller {
namespace {

using testing::ElementsAre;

class Admissions : public testing::Test {
 protected:
  void add(const AdmissionQueue::Tenant& tenant, int count = 1) {
    for (int i = 0; i < count; ++i) {
      ASSERT_TRUE(queue.has_room(tenant, 1));
      queue.add(tenant, 1, [=, this] { started.push_back(tenant.value_or("operator")); });
    }
  }
  std::vector<std::string> newly_started() { return std::exchange(started, {}); }

  AdmissionQueue queue;
  std::vector<std::string> started;
};

TEST_F(Admissions, ATenantHasOneRunningAndOneWaiting) {
  add("mal", 2);
  EXPECT_FALSE(queue.has_room("mal", 1));
  add("ann");
  EXPECT_THAT(newly_started(), ElementsAre("mal", "ann"));
  queue.finish("mal");
  EXPECT_THAT(newly_started(), ElementsAre("mal"));
  EXPECT_TRUE(queue.has_room("mal", 1));
}

TEST_F(Admissions, ALearnerGoesBeforeThoseWhoHaveJustHadATurn) {
  for (const char* tenant : {"a", "b", "c", "d"}) add(tenant, 2);
  add("learner");
  EXPECT_THAT(newly_started(), ElementsAre("a", "b", "c", "d"));
  queue.finish("b");
  queue.finish("a");
  EXPECT_THAT(newly_started(), ElementsAre("learner", "b"));
}

TEST_F(Admissions, TheOperatorsCrowdGivesWayToTenants) {
  add(std::nullopt, 100);
  add("ann");
  add("bob");
  EXPECT_THAT(newly_started(), ElementsAre("operator", "operator", "operator", "ann"));
  queue.finish(std::nullopt);
  EXPECT_THAT(newly_started(), ElementsAre("bob"));
  EXPECT_FALSE(queue.has_room(std::nullopt, 256 << 20));
}

}  // namespace
}  // namespace tercet::controller
