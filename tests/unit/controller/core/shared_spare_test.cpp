// Two guests on one slow host, and one spare that they can take only in turn.
#include "unit/controller/core/stage.h"

namespace tercet::controller {
namespace {

class SharedSpare : public Stage {
 protected:
  // Whether the first learner is told not to wait for its leaver to recover.
  bool is_hurried_with(uint16_t mib) {
    start_cluster(6);
    snapshot_mib[deploy("a", {{"h1"}, {"h2"}, {"h3"}})->spec.id] = mib;
    snapshot_mib[deploy("b", {{"h1"}, {"h4"}, {"h5"}})->spec.id] = mib;
    wait(1s);
    swaps_held = true;
    hosts.at("h1").slow = true;
    wait(1s);
    const Assignment a = record("a").assignment, b = record("b").assignment;
    EXPECT_NE(a.learner.has_value(), b.learner.has_value());
    const Assignment& first = a.learner ? a : b;
    return first.hurried_learner == first.learner.value().named_in;
  }
};

TEST_F(SharedSpare, ALearnerIsHurriedIfALongBuildWaitsBehindIt) {
  EXPECT_TRUE(is_hurried_with(56));
}

TEST_F(SharedSpare, NotIfThereIsTimeForTheNextAnyway) { EXPECT_FALSE(is_hurried_with(1)); }

}  // namespace
}  // namespace tercet::controller
