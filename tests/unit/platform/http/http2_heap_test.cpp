#include "platform/http/http2_heap.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace tercet::http {
namespace {

TEST(Http2Heap, BlocksKeepTheirBytesAndAreCountedUntilAnyThreadFreesThem) {
  struct Held {
    void* memory = nullptr;
    std::string bytes;
  };
  Http2Heap heap;
  std::vector<Held> all(3000);
  std::mt19937 random(1);
  const auto churn = [&] {
    for (int round = 0; round < 50'000; ++round) {
      Held& held = all[random() % all.size()];
      const size_t size = random() % 700;
      if (random() % 2 == 0) {
        heap.release(std::exchange(held, {}).memory);
        held.memory = heap.allocate(size);
      } else {
        held.memory = heap.resize(held.memory, size);
      }
      ASSERT_EQ(reinterpret_cast<uintptr_t>(held.memory) % alignof(std::max_align_t), 0u);
      ASSERT_EQ(std::memcmp(held.memory, held.bytes.data(), std::min(size, held.bytes.size())), 0);
      held.bytes.assign(size, static_cast<char>(round));
      std::memcpy(held.memory, held.bytes.data(), size);
    }
  };
  std::thread(churn).join();
  churn();
  size_t total = 0;
  for (const Held& held : all) total += held.bytes.size();
  EXPECT_GE(heap.bytes_in_use(), total);
  for (const Held& held : all) heap.release(held.memory);
  EXPECT_EQ(heap.bytes_in_use(), 0u);
}

}  // namespace
}  // namespace tercet::http
