// What goes into a guest and what comes out. Gateways and replicas share these encodings; to the
// protocol in between they are opaque bytes.
#pragma once

#include <cstdint>
#include <utility>
#include <variant>
#include <vector>

#include <optional>
#include "common/base/bytes.h"
#include "common/base/hash.h"
#include "common/base/ids.h"
#include "common/base/time.h"

namespace tercet {

constexpr size_t kMaxBody = 1 << 20;  // That travels whole. See large_body.h for longer ones.
constexpr size_t kMaxHeaders = 16 << 10;
constexpr size_t kMaxKey = 255;

// `headers` is zero or more lines of "Name: value\r\n".
struct Request {
  ByteView method;
  ByteView target;  // Path and query below the guest's URL; for an outbound call, a whole URL.
  ByteView headers;
  ByteView body;

  TERCET_FIELDS(method, target, headers, body)
};

struct Response {
  uint16_t status = 0;
  ByteView headers;
  ByteView body;

  TERCET_FIELDS(status, headers, body)
};

// Who sent a request that has an idempotency key. Only the same caller gets its reply again. See
// caller_identity.h.
struct CallerIdentity {
  ByteView headers;               // A hash of those that are compared. Empty if there are none.
  ByteView token;                 // The SHA-256 of its bearer token. Empty if it has none.
  bool is_token_checked = false;  // That is the guest's callers' token, and is not in the request.
  ByteView format2_print;         // Of a checked token, if the guest may have keys of that format.

  TERCET_FIELDS(headers, token, is_token_checked, format2_print)
};

struct ClientInput {
  ByteView key;  // The idempotency key, or empty.
  Request request;
  // These three come only with a key, and from format 4 on.
  std::optional<CallerIdentity> caller;
  bool may_be_acknowledged = false;  // Its client may get a 202, and never see a later refusal.
  bool needs_known_key = false;      // See ArchiveSettings::doubts_keys_until.
  // Not encoded. If not null, the body lies in it, and can be kept without a copy.
  const SharedBytes* body_owner = nullptr;
  bool is_file_order =
      false;  // Its body is a FileOrder, which the guest never sees. Needs `caller`.
  bool has_spare_room = false;  // Its client has brought few ordinary keys: see front::KeyShares.
  // For a sibling's call that may have gone to an earlier guest of this name: when it was made, by
  // its caller's calendar. From format 5 on.
  std::optional<WallTime> made_at;

  TERCET_FIELDS(key, request)

  // Where `caller` is set, the encoding begins with a key that no client can send.
  static constexpr bool kHasOwnEncoding = true;
  static constexpr ByteView kCallerFollows{"\0", 1};
  void put_into(auto& encoder) const {
    if (caller) {
      encoder.put(kCallerFollows);
      encoder.put(*caller);
      encoder.put((may_be_acknowledged ? 1U : 0U) | (needs_known_key ? 2U : 0U) |
                  (is_file_order ? 4U : 0U) | (has_spare_room ? 8U : 0U) | (made_at ? 16U : 0U));
      if (made_at) encoder.put(*made_at);
    }
    encoder.put(key);
    encoder.put(request);
  }
  [[gnu::flatten]] void get_from(auto& decoder) {
    decoder.get(key);
    caller.reset();
    made_at.reset();
    uint8_t flags = 0;
    if (key == kCallerFollows) {
      decoder.get(caller.emplace());
      decoder.get(flags);
      if ((flags & 16) != 0) decoder.get(made_at.emplace());
      decoder.get(key);
    }
    may_be_acknowledged = (flags & 1) != 0;
    needs_known_key = (flags & 2) != 0;
    is_file_order = (flags & 4) != 0;
    has_spare_room = (flags & 8) != 0;
    decoder.get(request);
  }
};

// How an outbound call ended. A replica gives the guest the first for each call, and no other.
struct CallResult {
  uint64_t call = 0;
  Response response;           // Status 0 if there was none: `body` then says why.
  bool is_of_webhook = false;  // See Call.

  TERCET_FIELDS(call, response)

  // A webhook's begins with a number that no call has.
  static constexpr bool kHasOwnEncoding = true;
  static constexpr uint64_t kWebhookFollows = UINT64_MAX;
  void put_into(auto& encoder) const {
    if (is_of_webhook) encoder.put(kWebhookFollows);
    encoder.put(call);
    encoder.put(response);
  }
  void get_from(auto& decoder) {
    decoder.get(call);
    is_of_webhook = call == kWebhookFollows;
    if (is_of_webhook) decoder.get(call);
    decoder.get(response);
  }
};

// An input's batch and its place in that batch, as one number that sorts in delivery order.
using InputId = uint64_t;

// A halted guest keeps its requests for the program that revives it. With
// this its gateway says that one of them has had no 202 and will get none, so it may get 503.
struct Dismissal {
  static constexpr InputId kWholeBatch = 0;  // Every request of the batch that it ends.

  InputId request = 0;

  TERCET_FIELDS(request)
};

// A gateway says that it checks this callers' token, or has done so. A
// replica could not tell from its settings, which change outside the log. See CheckedKey.
struct CheckedToken {
  ByteView hash;  // And perhaps its print.

  TERCET_FIELDS(hash)
};

// A batch is encoded Inputs, back to back.
using Input = std::variant<ClientInput, CallResult, Dismissal, CheckedToken>;
// The others are a gateway's word to the replicas.
inline bool is_for_the_guest(const Input& input) {
  return std::holds_alternative<ClientInput>(input) || std::holds_alternative<CallResult>(input);
}
// The numbers of the calls whose results a batch holds.
std::vector<uint64_t> calls_answered_in(ByteView batch);
// Whether any of those is the program's own, and no webhook.
bool answers_the_program(ByteView batch);

constexpr size_t kMaxBatchInputs = 1 << 12;
constexpr InputId input_id(Index batch, size_t place) { return batch * kMaxBatchInputs + place; }
constexpr Index batch_of(InputId input) { return input / kMaxBatchInputs; }
constexpr size_t place_of(InputId input) { return input % kMaxBatchInputs; }

// The first and the last request that a dismissal names. `id` is its own.
constexpr std::pair<InputId, InputId> span_of(const Dismissal& dismissal, InputId id) {
  if (dismissal.request != Dismissal::kWholeBatch) return {dismissal.request, dismissal.request};
  return {input_id(batch_of(id), 0), id};
}

struct Reply {
  bool replayed = false;  // Taken from the key table: the guest did not see this input.
  Response response;

  TERCET_FIELDS(replayed, response)
};

struct Call {
  Duration timeout{};
  Request request;
  Digest key;               // Sent as the Idempotency-Key, unless the guest's headers have one.
  bool is_webhook = false;  // Or a stored call: its result goes to the store. From format 5 on.
  bool is_of_feed = false;  // It is then a webhook too, but no review lists it.

  TERCET_FIELDS(timeout, request, key)

  // A call is always encoded alone, so its end shows whether the flags are there.
  static constexpr bool kHasOwnEncoding = true;
  void put_into(auto& encoder) const {
    encoder.put(timeout);
    encoder.put(request);
    encoder.put(key);
    if (is_webhook) encoder.put(is_webhook);
    if (is_of_feed) encoder.put(is_of_feed);
  }
  void get_from(auto& decoder) {
    decoder.get(timeout);
    decoder.get(request);
    decoder.get(key);
    is_webhook = is_of_feed = false;
    if (!decoder.at_end()) decoder.get(is_webhook);
    if (!decoder.at_end()) decoder.get(is_of_feed);
  }
};

enum class OutputKind : uint8_t {
  kReply,    // `id` is the InputId answered; `payload` is a Reply.
  kCall,     // `id` counts the guest's calls; `payload` is a Call.
  kLog,      // `id` counts the guest's writes to stdout and stderr; `payload` is the text.
  kHalt,     // The guest trapped or exited. `id` is its revision; `payload` is the reason.
  kUpgrade,  // An upgrade has ended. `id` is its number; `payload` is an UpgradeOutcome.
             // While an old program drains, the number of the upgrade that replaced it follows.
  // `id` counts these; `payload` is a uint8_t: the percentage of the room for idempotency keys that
  // is taken. From format 4 on, whenever that changes.
  kFill,
  // The guest is about to take or send a large body. `id` counts these; `payload` is a bool:
  // whether it is_long_output().
  kLargeBodyNotice,
  // Only on the way from a seat to the vote: see protocol/core/output_pieces.h.
  kPiece,
  kLongWork,  // `id` is its time in nanoseconds; `payload` is a LongWork. From format 5 on.
};

// The reason of a halt that is no failure.
constexpr ByteView kCleanExit = "exited with status 0";

// Two copies of an output are identical if all fields are.
struct Output {
  OutputKind kind = OutputKind::kReply;
  uint64_t id = 0;
  VirtualTime at;
  SharedBytes payload;
  uint64_t instructions = 0;  // With a reply, all that the guest's clock had counted.

  bool operator==(const Output&) const = default;
  TERCET_FIELDS(kind, id, at, payload, instructions)
};

// Where and when a client's request came in. No guest sees it.
struct Arrival {
  uint64_t connection = 0;  // In the order of their acceptance.
  // When the kernel received its last byte, if that is known. On one connection it never decreases.
  RealTime time = RealTime::max();
  // More had come behind it when it was read. The kernel keeps only the newest time, so this
  // request came at some unknown moment before `time`.
  bool merged = false;
  bool opens_connection = false;  // It is the first on its connection.
  uint32_t request = 0;           // Tells it from the others that its connection has under way.
  uint64_t token = 0;  // Marks the callers' token that it came with. Zero if that is not known.
};

}  // namespace tercet
