#include <gtest/gtest.h>

#include "fixture.h"

namespace tercet::wasm {
namespace {

// Reads the first of `lines` lines of memory, and each of the others, again and again.
std::string reader_of(int lines) {
  return fmt::format(R"((memory 1) (func (export "main") (local i32)
      (loop (drop (i32.load (i32.rem_u (local.get 0) (i32.const {}))))
            (local.set 0 (i32.add (local.get 0) (i32.const 64)))
            (br 0))))",
                     64 * lines);
}

size_t data_lines_found_in(const std::string& text) {
  Started guest(text);
  guest.instance.run(50'000);
  guest.instance.watch();
  guest.instance.run(100'000);
  memory::GuestLines lines;
  guest.instance.add_to(lines);
  EXPECT_GT(std::move(lines.code).build().lines(), 0);
  return std::move(lines.data).build().lines();
}

TEST(Survey, FindsTheLinesThatAreUsedThoughTheyNeverMiss) {
  // How the machine's own parts fall on lines depends on the allocator.
  constexpr double kSlack = 12;
  EXPECT_NEAR(data_lines_found_in(reader_of(101)) - data_lines_found_in(reader_of(1)), 100, kSlack);
}

TEST(Survey, LeavesNoTraceEvenInAStateThatIsSavedMeanwhile) {
  Started plain(reader_of(700)), watched(reader_of(700));
  for (uint64_t limit = 5000; limit < 50'000; limit += 1000) {
    plain.instance.run(limit);
    watched.instance.run(limit);
    if (limit % 3000 == 0) watched.instance.watch();
    ASSERT_EQ(watched.instance.save(), plain.instance.save()) << limit;
  }
}

TEST(Survey, AndAProfileChangeNoCountWhilePagesLeaveTheCache) {
  const std::string text = R"((memory 128) (func (export "main") (local i32)
      (loop (local.set 0 (i32.add (i32.mul (local.get 0) (i32.const 1664525)) (i32.const 1)))
            (i32.store8 (i32.and (i32.shr_u (local.get 0) (i32.const 9)) (i32.const 0x7ff0c0))
                        (i32.load (i32.const 64)))
            (br 0))))";
  Started plain(text, 8 << 20), watched(text, 8 << 20);
  for (uint64_t limit = 997; limit < 20'000'000; limit += 997) {
    watched.instance.run(limit);
    watched.instance.take_sample(8);
    if (limit % 200 != 0) continue;
    watched.instance.watch();
    plain.instance.run(limit);
    ASSERT_EQ(watched.instance.save(), plain.instance.save()) << limit;
  }
}

}  // namespace
}  // namespace tercet::wasm
