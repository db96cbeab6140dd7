#include <gtest/gtest.h>

#include "fixture.h"

namespace tercet::wasm {
namespace {

// Changes every kind of state, and stops with operands waiting beneath calls and branches.
constexpr std::string_view kRestless = R"(
  (import "host" "tell" (func $tell (param i64 f64) (result i32)))
  (type $step (func (param i32) (result i32)))
  (memory 3) (table $steps 2 funcref)
  (elem (i32.const 0) $fibonacci $churn) (elem $spare func $churn $fibonacci)
  (data (i32.const 16) "erased later") (data $text "copied later")
  (global $state (mut i64) (i64.const 1))

  (func $random (result i32)
    (global.set $state (i64.add (i64.mul (global.get $state) (i64.const 6364136223846793005))
                                (i64.const 1)))
    (i32.wrap_i64 (i64.shr_u (global.get $state) (i64.const 48))))
  (func $fibonacci (type $step)
    (if (result i32) (i32.lt_u (local.get 0) (i32.const 2))
      (then (local.get 0))
      (else (i32.add (call $fibonacci (i32.sub (local.get 0) (i32.const 1)))
                     (call $fibonacci (i32.sub (local.get 0) (i32.const 2)))))))
  (func $churn (type $step) (local $sum i64)
    (local.get 0)
    (loop $again
      (i64.store (call $random) (local.tee $sum (i64.add (local.get $sum) (i64.load (call $random)))))
      (br_if $again (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))
    (i32.add (call $tell (local.get $sum) (f64.sqrt (f64.convert_i64_s (local.get $sum))))))

  (func (export "main") (result i32) (local $round i32) (local $sum i32)
    (loop $again
      (local.set $sum (i32.add (local.get $sum)
        (call_indirect (type $step) (i32.const 11) (i32.and (call $random) (i32.const 1)))))
      (if (i32.eqz (i32.rem_u (local.get $round) (i32.const 16))) (then
        (memory.fill (i32.const 0) (local.get $round) (i32.const 70000))
        (memory.init $text (call $random) (i32.const 0) (i32.const 12))
        (memory.copy (call $random) (call $random) (i32.const 100000))
        (drop (memory.grow (i32.const 1)))
        (drop (table.grow $steps (ref.func $churn) (i32.const 3)))))
      (br_if $again (i32.lt_u (local.tee $round (i32.add (local.get $round) (i32.const 1)))
                              (i32.const 40))))
    (table.init $steps $spare (i32.const 0) (i32.const 0) (i32.const 2))
    (elem.drop $spare) (data.drop $text)
    (i32.add (call $fibonacci (i32.const 15)) (local.get $sum)))
  (func (export "trap") (memory.init $text (i32.const 0) (i32.const 0) (i32.const 1)))
  (func (export "swapped") (result i32) (call_indirect (type $step) (i32.const 18) (i32.const 1)))
)";

TEST(Saving, SlicingAndMigrationChangeNoOutputCountOrState) {
  const Module module = compile(kRestless);
  const auto plan = kit::invoke_all(module, 0);
  kit::Sandbox whole = kit::Sandbox::start(module, plan).value();
  whole.run_to(kForEver);
  ASSERT_EQ(whole.events().back().values, std::vector<Value>{2584});

  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Result<> verdict = kit::check_slicing(module, plan, whole.instructions() + 1, seed);
    ASSERT_TRUE(verdict) << "seed " << seed << ": " << verdict.error().message;
  }
}

TEST(Saving, WorksAtEverySafePoint) {
  const Module module = compile(kRestless);
  kit::Sandbox staying = kit::Sandbox::start(module, kit::invoke_all(module, 0)).value();
  kit::Sandbox moving = kit::Sandbox::start(module, kit::invoke_all(module, 0)).value();
  while (moving.instructions() < 30'000) {
    const uint64_t next = moving.instructions() + 1;
    staying.run_to(next);
    moving.run_to(next);
    if (next < 5'000) moving.migrate(module);
    ASSERT_EQ(moving.fingerprint(), staying.fingerprint()) << next;
  }
}

TEST(Saving, WaitingHostCallSurvives) {
  Started guest(R"((import "host" "ask" (func $ask (param i64) (result i64)))
    (func (export "main") (result i64) (i64.add (i64.const 30) (call $ask (i64.const 5)))))");
  ASSERT_EQ(guest.instance.run(kForEver), Stop::kHostCall);
  guest.instance = Instance::restore(guest.module, *guest.memory, guest.instance.save()).value();

  ASSERT_EQ(guest.instance.run(kForEver), Stop::kHostCall);
  guest.instance.finish_host_call(guest.instance.host_call().arguments[0] + 7);
  EXPECT_EQ(guest.results(), std::vector<Value>{42});
}

TEST(Saving, UnchangedTableTakesNoRoom) {
  Started guest(R"((table 100000 funcref) (func (export "main")))");
  EXPECT_LT(guest.instance.save().size(), 32);
}

TEST(Saving, DamagedCoreIsRefusedOrHarmless) {
  Started guest(kRestless);
  while (guest.instance.run(25'000) == Stop::kHostCall) guest.instance.finish_host_call();
  const Bytes core = guest.instance.save();

  size_t refused = 0;
  for (size_t bit = 0; bit < core.size() * 8; ++bit) {
    Bytes damaged = core;
    damaged[bit / 8] ^= 1 << bit % 8;
    const auto memory = kit::fresh_memory();
    Result<Instance> instance = Instance::restore(guest.module, *memory, damaged);
    refused += !instance;
    if (instance) instance->run(instance->instructions() + 5'000);
  }
  EXPECT_GT(refused, 0);
  for (size_t size = 0; size < core.size(); ++size) {
    EXPECT_FALSE(Instance::restore(guest.module, *guest.memory, core.substr(0, size)));
  }
}

}  // namespace
}  // namespace tercet::wasm
