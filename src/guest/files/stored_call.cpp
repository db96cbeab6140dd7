#include "guest/files/stored_call.h"

#include "common/exchange/unsent_call.h"
#include "guest/files/agenda.h"

namespace tercet::files {
namespace {

struct StoredCallLayout {
  uint32_t timeout_ms;
  uint32_t room;
  std::array<uint32_t, 5> sizes;  // Of the name, the payload, the method, the URL and the headers.
};

// tercet_outcome.
enum class CallOutcome : uint32_t { kAnswered = 1, kNotSent = 2, kUnknown = 3 };

struct CallResultLayout {
  CallOutcome outcome;
  uint32_t status;
  uint32_t is_cut;
  std::array<uint32_t, 3> sizes;  // Of the name, the payload and the headers.
};
static_assert(sizeof(CallResultLayout) <= sizeof(StoredCallLayout));

uint32_t size32(ByteView bytes) { return static_cast<uint32_t>(bytes.size()); }

ByteView whole_lines_within(ByteView headers, size_t room) {
  return headers.substr(0, headers.substr(0, room).rfind('\n') + 1);
}

}  // namespace

std::optional<StoredCall> StoredCall::parse(ByteView encoded) {
  const auto layout = load_at<StoredCallLayout>(encoded, 0);
  if (encoded.size() < sizeof layout || layout.room > kLargestRoom) return std::nullopt;
  encoded.remove_prefix(sizeof layout);
  std::array<ByteView, 5> parts;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (layout.sizes[i] > encoded.size()) return std::nullopt;
    parts[i] = encoded.substr(0, layout.sizes[i]);
    encoded.remove_prefix(layout.sizes[i]);
  }
  const auto [name, payload, method, url, headers] = parts;
  if (name.size() > Agenda::kMaxName) return std::nullopt;
  return StoredCall{layout.timeout_ms == 0 ? kUsualTimeout : 1ms * layout.timeout_ms,
                    layout.room == 0 ? kUsualRoom : layout.room,
                    name,
                    payload,
                    {method.empty() ? "POST" : method, url, headers, encoded}};
}

Bytes StoredCall::encode() const {
  const StoredCallLayout layout{static_cast<uint32_t>(timeout / 1ms),
                                static_cast<uint32_t>(room),
                                {size32(name), size32(payload), size32(request.method),
                                 size32(request.target), size32(request.headers)}};
  return fmt::format("{}{}{}{}{}{}{}", bytes_of(layout), name, payload, request.method,
                     request.target, request.headers, request.body);
}

Bytes StoredCall::timer_payload(const Response& result) const {
  const CallOutcome outcome = result.status != 0     ? CallOutcome::kAnswered
                              : was_not_sent(result) ? CallOutcome::kNotSent
                                                     : CallOutcome::kUnknown;
  const ByteView body = result.body.substr(0, room);
  const ByteView headers =
      result.status == 0 ? "" : whole_lines_within(result.headers, room - body.size());
  const CallResultLayout layout{outcome,
                                result.status,
                                body.size() < result.body.size() ? 1U : 0U,
                                {size32(name), size32(payload), size32(headers)}};
  return fmt::format("{}{}{}{}{}", bytes_of(layout), name, payload, headers, body);
}

std::optional<StoredCallRecord> StoredCallRecord::parse(ByteView encoded) {
  if (encoded.size() < sizeof sent_as) return std::nullopt;
  std::optional<StoredCall> call = StoredCall::parse(encoded.substr(sizeof sent_as));
  if (!call || call->request.body.size() < call->room) return std::nullopt;
  call->request.body.remove_suffix(call->room);
  return StoredCallRecord{load_at<uint64_t>(encoded, 0), *call};
}

Bytes StoredCallRecord::encode() const {
  return Bytes(bytes_of(sent_as)).append(call.encode()).append(call.room, '\0');
}

}  // namespace tercet::files
