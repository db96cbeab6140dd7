// Linked into the unit tests under the address sanitizer.
//
// To find uses after return, the sanitizer keeps locals in a pool of frames. An exception leaves
// its frames taken, until the pool is swept from a shallower call. Once a test of many traps has
// filled the pool, each later call searches all of it, ten times slower, and then goes unchecked.
#include <gtest/gtest.h>

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the sanitizer's.
extern "C" void __asan_handle_no_return();

namespace {

struct SweepBeforeEachTest : testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& /*test*/) override { __asan_handle_no_return(); }
};

const bool kIsInstalled = [] {
  testing::UnitTest::GetInstance()->listeners().Append(new SweepBeforeEachTest);
  return true;
}();

}  // namespace
