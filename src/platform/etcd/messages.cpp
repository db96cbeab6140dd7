#include "platform/etcd/messages.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "common/base/json.h"

namespace tercet::etcd {
namespace {

struct ResponseHeader {
  std::string revision;
  TERCET_FIELDS(revision)
};

struct KeyValue {
  std::string key;
  std::string value;
  std::string mod_revision;
  TERCET_FIELDS(key, value, mod_revision)
};

struct RangeResponse {
  ResponseHeader header;
  std::vector<KeyValue> kvs;
  bool more = false;
  TERCET_FIELDS(header, kvs, more)
};

struct TransactionResponse {
  ResponseHeader header;
  bool succeeded = false;
  TERCET_FIELDS(header, succeeded)
};

struct WatchEvent {
  std::string type;
  KeyValue kv;
  TERCET_FIELDS(type, kv)
};

struct WatchResponse {
  bool canceled = false;
  std::vector<WatchEvent> events;
  TERCET_FIELDS(canceled, events)
};

struct WatchLine {
  std::optional<WatchResponse> result;
  TERCET_FIELDS(result)
};

struct StatusResponse {
  ResponseHeader header;
  std::string leader;
  TERCET_FIELDS(header, leader)
};

struct ErrorResponse {
  std::string message;
  TERCET_FIELDS(message)
};

std::string base64(const std::string& bytes) { return absl::Base64Escape(bytes); }

// To etcd, one zero byte means the least key, and as a range's end it means no end.
const std::string kNoBound(1, '\0');

std::string key_range(const std::string& prefix, const std::string& first_key) {
  const std::string end = end_of_prefix(prefix);
  return fmt::format(R"("key":"{}","range_end":"{}")",
                     base64(first_key.empty() ? kNoBound : first_key),
                     base64(end.empty() ? kNoBound : end));
}

Result<Store::Revision> to_revision(const std::string& digits) {
  Store::Revision revision;
  if (!absl::SimpleAtoi(digits, &revision)) return fail("etcd's answer lacks a revision");
  return revision;
}

Result<> add_item(std::vector<Store::Item>& items, const KeyValue& from, bool deleted) {
  const Result<Store::Revision> modified = to_revision(from.mod_revision);
  TERCET_TRY(modified);
  Store::Item& item = items.emplace_back(Store::Item{.modified = *modified});
  if (!absl::Base64Unescape(from.key, &item.key) ||
      (!deleted && !absl::Base64Unescape(from.value, &item.value.emplace()))) {
    return fail("etcd's answer is not in base64");
  }
  return {};
}

std::vector<std::string> operations_for(std::span<const Store::Write> writes) {
  std::vector<std::string> operations;
  for (const auto& [key, value] : writes) {
    operations.push_back(
        value ? fmt::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})", base64(key),
                            base64(*value))
              : fmt::format(R"({{"request_delete_range":{{"key":"{}"}}}})", base64(key)));
  }
  return operations;
}

}  // namespace

std::string end_of_prefix(const std::string& prefix) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  return end;
}

std::vector<std::span<const Store::Write>> groups_of(std::span<const Store::Write> writes) {
  std::vector<std::span<const Store::Write>> groups;
  while (!writes.empty()) {
    groups.push_back(writes.first(std::min(writes.size(), kMostOperations / 2)));
    writes = writes.subspan(groups.back().size());
  }
  return groups;
}

std::string range_request(const std::string& prefix, const std::string& first_key,
                          Store::Revision revision, size_t limit) {
  return fmt::format(R"({{{},"revision":"{}","limit":"{}"}})", key_range(prefix, first_key),
                     revision, limit);
}

std::string transaction_request(const Store::Transaction& transaction) {
  std::vector<std::string> comparisons;
  for (const auto& [key, modified] : transaction.conditions) {
    comparisons.push_back(
        fmt::format(R"({{"key":"{}","target":"MOD","result":"EQUAL","mod_revision":"{}"}})",
                    base64(key), modified));
  }
  std::vector<std::string> operations;
  if (transaction.writes.size() <= kMostOperations) {
    operations = operations_for(transaction.writes);
  } else {
    for (const auto group : groups_of(transaction.writes)) {
      operations.push_back(fmt::format(R"({{"request_txn":{{"success":[{}]}}}})",
                                       fmt::join(operations_for(group), ",")));
    }
  }
  // A member would judge a transaction with no operation by its own copy, which may be stale.
  if (operations.empty()) {
    operations.push_back(fmt::format(R"({{"request_range":{{"key":"{}"}}}})", base64(kNoBound)));
  }
  return fmt::format(R"({{"compare":[{}],"success":[{}]}})", fmt::join(comparisons, ","),
                     fmt::join(operations, ","));
}

// etcd 3.4 silently drops a deletion if a watch starts just at the compacted revision (its issue
// 18089). So the watch starts one revision early, and the caller discards what it has already.
std::string watch_request(const std::string& prefix, Store::Revision after) {
  return fmt::format(R"({{"create_request":{{{},"start_revision":"{}"}}}})",
                     key_range(prefix, prefix), std::max<Store::Revision>(after, 1));
}

Result<RangePage> parse_range(ByteView text) {
  const auto response = json::parse<RangeResponse>(text);
  TERCET_TRY(response);
  const auto latest = to_revision(response->header.revision);
  TERCET_TRY(latest);
  RangePage page{.more = response->more, .latest = *latest};
  for (const KeyValue& each : response->kvs) TERCET_TRY(add_item(page.items, each, false));
  return page;
}

Result<Store::Outcome> parse_transaction(ByteView text) {
  const auto response = json::parse<TransactionResponse>(text);
  TERCET_TRY(response);
  const auto revision = to_revision(response->header.revision);
  TERCET_TRY(revision);
  return Store::Outcome{response->succeeded, *revision};
}

Result<std::vector<Store::Item>> parse_watch_line(ByteView text) {
  const auto line = json::parse<WatchLine>(text);
  TERCET_TRY(line);
  if (!line->result || line->result->canceled) return fail("etcd ended the watch");
  std::vector<Store::Item> items;
  for (const WatchEvent& event : line->result->events) {
    TERCET_TRY(add_item(items, event.kv, event.type == "DELETE"));
  }
  return items;
}

Result<Store::Revision> parse_status(ByteView text) {
  const auto status = json::parse<StatusResponse>(text);
  TERCET_TRY(status);
  if (status->leader.empty() || status->leader == "0") return fail("the member has no leader");
  return to_revision(status->header.revision);
}

std::string error_message(ByteView text) {
  constexpr size_t kLongest = 200;
  const auto error = json::parse<ErrorResponse>(text);
  return error && !error->message.empty() ? error->message : std::string(text.substr(0, kLongest));
}

}  // namespace tercet::etcd
