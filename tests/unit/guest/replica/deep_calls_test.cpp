#include "common/base/format_rules.h"
#include "unit/guest/replica/driver.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;

// It exits after a recursion of that depth, in which each call has that many locals.
std::shared_ptr<const Program> diver(int depth, int locals) {
  std::string types;
  while (locals-- > 0) types += "i64 ";
  return load_program(wasm::kit::assemble(fmt::format(
                          R"((module (memory (export "memory") 1)
      (func $down (param i32) (local {})
        (if (local.get 0) (then (call $down (i32.sub (local.get 0) (i32.const 1))))))
      (func (export "_start") (call $down (i32.const {})))))",
                          types, depth)))
      .value();
}

TEST(DeepCalls, OutliveASnapshotButTrapInFormat5) {
  const bool is_allowed = format_rules::has_deep_stacks(usual_spec().format);
  for (const auto& [depth, locals] : {std::pair{200'000, 3}, {10'000, 90}}) {
    Driver driver(diver(depth, locals), usual_spec(), {});
    for (int stop = 0; stop < 8; ++stop) {
      driver.run_for(200us);
      driver.restore();
    }
    driver.run_for(1s);
    EXPECT_THAT(std::string(driver.outputs_of(OutputKind::kHalt).at(0).payload.view()),
                HasSubstr(std::string(is_allowed ? kCleanExit : "call stack exhausted")));
  }
}

}  // namespace
}  // namespace tercet::replica
