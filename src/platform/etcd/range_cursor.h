// Says which range a listing asks for next.
//
// etcd walks all the keys of a range, however few of them fit on the page. If each request named
// the whole rest of the prefix, 800,000 keys would take 320 million steps, and their revision would
// be compacted long before the end. So a long listing asks only for the keys that share a prefix
// with its last page, and shortens that prefix when they run out.
#pragma once

#include <string>

#include "platform/etcd/messages.h"

namespace tercet::etcd {

class RangeCursor {
 public:
  explicit RangeCursor(const std::string& prefix)
      : prefix_(prefix), scope_(prefix), first_key_(prefix) {}

  const std::string& scope() const { return scope_; }
  const std::string& first_key() const { return first_key_; }
  // With the answer for the present range. False if the listing is whole.
  bool advance(const RangePage& page);

 private:
  std::string prefix_;
  std::string scope_;  // It begins with `prefix_`.
  std::string first_key_;
  size_t full_pages_ = 0;
  size_t next_cut_ = 1;  // It doubles, since keys may have long stretches in common.
};

}  // namespace tercet::etcd
