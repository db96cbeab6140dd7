// Grows the core thread's heap ahead of need, on another thread.
//
// A gateway's heap is in huge pages. In a virtual machine the first touch of one can take 9 ms,
// which is a missed tick, and a flash sale needs several each second. So the core thread often
// allocates a block and frees it untouched, to learn what the allocator will hand out next. If that
// is fresh memory, another thread has the kernel supply it. See journal/a-gateways-tail.md.
#pragma once

#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"

namespace tercet::gateway {

class HeapGrower {
 public:
  explicit HeapGrower(Loop& loop);

 private:
  void probe();
  void probe_later();

  Loop& loop_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
