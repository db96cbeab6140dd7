#include "guest/lifecycle/time_zone.h"
#include "common/base/format_rules.h"
#include "unit/guest/replica/driver.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;

// It waits for ever.
std::shared_ptr<const Program> program_with_data(std::string_view data) {
  return load_program(wasm::kit::assemble(fmt::format(
                          R"((module (import "tercet" "wait" (func $wait (param i64) (result i32)))
      (memory (export "memory") 1) (data (i32.const 64) "{}")
      (func (export "_start") (loop (drop (call $wait (i64.const -1))) (br 0)))))",
                          data)))
      .value();
}

TEST(TimeZone, IsRefusedOnlyWhereItMightBeIgnored) {
  const auto takes = [](std::string_view data, const std::vector<std::string>& env) {
    return check_time_zone(module_of(*program_with_data(data)), env).has_value();
  };
  EXPECT_FALSE(takes("UTC", {"A=1", "TZ=Asia/Tokyo"}));
  EXPECT_FALSE(takes("UTC", {"TZ=UTC-9", "TERCET_READS_TZ=0"}));
  EXPECT_TRUE(takes("UTC", {"TZ=Asia/Tokyo", "TERCET_READS_TZ=1"}));
  EXPECT_TRUE(takes("UTC tercet: local time is", {"TZ=Asia/Tokyo"}));
  EXPECT_TRUE(takes("no zone", {"TZ=Asia/Tokyo"}));
  for (const char* harmless : {"TZ=", "TZ=UTC", "TZ=Etc/UTC", "SHOP_TZ=Asia/Tokyo", "TZDIR=/"})
    EXPECT_TRUE(takes("UTC", {harmless})) << harmless;
}

TEST(TimeZone, ThatAnUpgradeSetsWithNoModuleIsRefusedButNotInFormat5) {
  Driver driver(program_with_data("UTC"), usual_spec(), {});
  driver.run_for(1ms);
  const std::string failure = driver.upgrade(usual_spec({"TZ=Asia/Tokyo"}));
  if (format_rules::checks_time_zones(usual_spec().format)) {
    EXPECT_THAT(failure, HasSubstr("Unset TZ"));
  } else {
    EXPECT_EQ(failure, "");
  }
  EXPECT_EQ(driver.upgrade(usual_spec({"TZ=Asia/Tokyo", "TERCET_READS_TZ=1"})), "");
}

}  // namespace
}  // namespace tercet::replica
