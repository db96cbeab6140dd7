#include "guest/work/unbooked_results.h"

#include "common/base/codec.h"
#include "common/exchange/call_key.h"
#include "common/exchange/header_lines.h"
#include "common/exchange/siblings.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {
namespace {

constexpr size_t kMostBytesQuoted = 255;

ByteView own_idempotency_key(ByteView headers) {
  while (!headers.empty()) {
    const ByteView name = header_lines::take_until(headers, ':');
    const ByteView value = header_lines::take_until(headers, '\n');
    if (header_lines::is_named(name, "idempotency-key")) return value;
  }
  return {};
}

}  // namespace

CallResultNote CallResultNote::of(const Output& open_call, const Response& result) {
  CallResultNote note{.call = open_call.id, .status = result.status};
  const auto call = decode<Call>(open_call.payload.view());
  if (!call) return note;
  const Request& request = call->request;
  note.method_and_origin = fmt::format("{:.16} to {:.{}}", request.method,
                                       guest::origin_of(request.target), kMostBytesQuoted);
  note.own_key = own_idempotency_key(request.headers).substr(0, kMostBytesQuoted);
  note.key = call->key;
  note.is_to_sibling = static_cast<bool>(sibling_in(request.target));
  return note;
}

std::string CallResultNote::describe() const {
  const std::string outcome = status == 0 ? "no response" : fmt::format("status {}", status);
  if (method_and_origin.empty()) return fmt::format("call {}, from a backup: {}", call, outcome);
  const Bytes given_key = is_to_sibling ? as_uuid7(key) : quoted_call_key(key);
  return fmt::format("{} with Idempotency-Key {}: {}", method_and_origin,
                     own_key.empty() ? given_key : own_key, outcome);
}

void UnbookedResults::add(CallResultNote note) {
  if (latest_.size() == kMostNamed) latest_.pop_front();
  latest_.push_back(std::move(note));
  ++count_;
}

void UnbookedResults::clear() {
  latest_.clear();
  count_ = 0;
  has_unknown_ = false;
}

std::string UnbookedResults::describe() const {
  if (count_ == 0 && !has_unknown_) return {};
  std::string text =
      "[tercet: the program had not rested since it was given the results of these calls, so it "
      "may not have booked them. Check them with your partners.]\n";
  if (has_unknown_) text += "  any from before its backup, or before its cluster took format 6\n";
  if (count_ > latest_.size())
    text += fmt::format("  {} earlier calls, which are not listed\n", count_ - latest_.size());
  for (const CallResultNote& note : latest_) text += fmt::format("  {}\n", note.describe());
  return text;
}

}  // namespace tercet::replica
