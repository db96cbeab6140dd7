#include "guest/replica/emitter.h"

#include "common/base/codec.h"
#include "guest/replica/exported_core.h"
#include "guest/replica/running_digest.h"

namespace tercet::replica {

Emitter::Emitter(const Supervisor& supervisor, const memory::PageHasher& hasher,
                 EngineState::Plain& plain)
    : supervisor_(supervisor),
      hasher_(hasher),
      digest_(plain.outputs),
      allowance_(plain.allowance),
      log_(plain.log),
      notices_(plain.notices.value),
      bandwidth_mib_(supervisor.spec().bandwidth_mib) {}

ByteView Emitter::send(InputId id, const Response& response, VirtualTime at) {
  payload_.clear();
  encode_to(payload_, Reply{.replayed = false, .response = response});
  emit_reply(id, at);
  constexpr size_t kFlagSize = 1;  // An encoded Reply is `replayed`, and then its Response.
  return ByteView(payload_).substr(kFlagSize);
}

void Emitter::replay(InputId id, ByteView response, VirtualTime at) {
  payload_.clear();
  encode_to(payload_, /*replayed=*/true);
  payload_ += response;
  emit_reply(id, at);
}

void Emitter::emit_reply(InputId id, VirtualTime at) {
  if (batch_of(id) != kImportedBatch) emit(OutputKind::kReply, id, at, payload_);
}

void Emitter::emit(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload) {
  fold(hasher_, digest_, payload, static_cast<uint64_t>(kind), id, nanoseconds_of(at),
       process().instructions());
  outputs_->push_back({kind, id, at, arena_.copy(payload),
                       kind == OutputKind::kReply ? process().instructions() : 0});
  if (is_large(payload.size())) [[unlikely]]
    handles_large_body_until_ = std::max(handles_large_body_until_, at + kLargeBodyNoticeSpan);
  process().charge(guest::cost::of_output(payload.size()));
  // Beyond its allowance a guest waits, as on a full pipe. That is done here, on its own clock, so
  // that a flood is never even sent to the gateway.
  process().jump_to(allowance_.take(payload.size(), bandwidth_mib_, at));
}

bool Emitter::gives_notice(VirtualTime at, size_t output_size) {
  const VirtualTime now = process().now();
  if (notices_.covers(now, is_long_output(output_size))) return false;
  const VirtualTime begins = now + LargeBodyNotices::kTicksAhead * supervisor_.spec().timing.tick;
  emit(notices_.give(at, begins, is_long_output(output_size)));
  process().jump_to(begins);
  return true;
}

}  // namespace tercet::replica
