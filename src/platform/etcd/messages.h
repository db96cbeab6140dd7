// etcd's JSON gateway, as text in and text out. In it, bytes are base64, 64-bit numbers are
// strings, and whatever is zero or empty is left out.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/runtime/store.h"

namespace tercet::etcd {

// The least key after all that have the prefix. Empty if there is none.
std::string end_of_prefix(const std::string& prefix);

// By default etcd takes no more conditions or operations than this in a transaction. But each
// operation may be a transaction itself, which may have as many as the outer one has left unused.
// So more writes go in groups of half as many. All of them still make one revision.
constexpr size_t kMostOperations = 128;
std::vector<std::span<const Store::Write>> groups_of(std::span<const Store::Write> writes);

// The keys under `prefix` from `first_key` on, as of `revision`, or of now if that is 0.
std::string range_request(const std::string& prefix, const std::string& first_key,
                          Store::Revision revision, size_t limit);
std::string transaction_request(const Store::Transaction& transaction);
std::string watch_request(const std::string& prefix, Store::Revision after);

struct RangePage {
  std::vector<Store::Item> items;
  bool more = false;
  Store::Revision latest = 0;  // The store's revision, which may be later than the page's.
};

Result<RangePage> parse_range(ByteView text);
Result<Store::Outcome> parse_transaction(ByteView text);
// One line of a watch's stream. An error if the watch is over.
Result<std::vector<Store::Item>> parse_watch_line(ByteView text);
// The revision that a member has applied. An error if its status names no leader.
Result<Store::Revision> parse_status(ByteView text);
// What an error response says.
std::string error_message(ByteView text);

}  // namespace tercet::etcd
