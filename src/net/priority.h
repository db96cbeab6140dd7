#pragma once

namespace tercet::net {

// Under overload thousands of clients want attention at once.
enum class Priority {
  kLow,  // Those that cause it. They queue apart, so that the rest do not wait behind them.
  kOrdinary,
  kUrgent,  // Links and etcd, without which no work that has been accepted can finish.
};

}  // namespace tercet::net
