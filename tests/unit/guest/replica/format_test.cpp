#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec spec_of(Format format) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  return spec;
}

uint64_t cost_of_a_draw(Driver& driver) {
  driver.ask({"/random"});  // Its first is colder.
  const uint64_t before = driver.replica().instructions();
  driver.ask({"/random"});
  return driver.replica().instructions() - before;
}

TEST(Format, AStateKeepsWhatIsNewOnlyOnceItsFormatHasBeenRaised) {
  Driver driver("puppet", spec_of(Format::kFirst));
  driver.ask({"/trap"});
  EXPECT_EQ(driver.replica().crashes(), 0);
  const Digest before = driver.restore();

  driver.replica().raise_format(Format::kSecond);
  EXPECT_NE(driver.restore(), before);
  driver.replica().raise_format(Format::kFirst);
  driver.ask({"/trap"});
  driver.restore();
  EXPECT_EQ(driver.replica().crashes(), 1);
}

TEST(Format, AGuestKeepsItsCostsUntilItIsUpgraded) {
  Driver old("puppet", spec_of(Format::kFirst));
  Driver raised("puppet", spec_of(Format::kFirst));
  Driver fresh("puppet", spec_of(Format::kSecond));
  raised.replica().raise_format(Format::kSecond);
  raised.restore();
  const uint64_t old_cost = cost_of_a_draw(old);
  EXPECT_EQ(cost_of_a_draw(raised), old_cost);
  EXPECT_EQ(cost_of_a_draw(fresh), old_cost + 1);

  ASSERT_EQ(old.upgrade(spec_of(Format::kFirst)), "");
  ASSERT_EQ(raised.upgrade(spec_of(Format::kSecond)), "");
  raised.restore();
  EXPECT_EQ(cost_of_a_draw(raised), cost_of_a_draw(old) + 1);
}

}  // namespace
}  // namespace tercet::replica
