// Makes a guest's outputs: stamps each with its time, adds it to the digest of all outputs, and
// charges the guest for it.
#pragma once

#include <vector>

#include "guest/replica/engine_state.h"
#include "guest/replica/output_arena.h"

namespace tercet::replica {

class Emitter {
 public:
  // All must outlive it. Of `plain` it uses the outputs' digest, the allowance, the log and the
  // notices.
  Emitter(const Supervisor& supervisor, const memory::PageHasher& hasher,
          EngineState::Plain& plain);

  // Outputs are appended there from now on. Null while there can be none.
  void collect_in(std::vector<Output>* outputs) { outputs_ = outputs; }
  void set_bandwidth(uint32_t mib) { bandwidth_mib_ = mib; }

  void emit(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload);
  void emit(const Output& output) {
    emit(output.kind, output.id, output.at, output.payload.view());
  }
  // The guest's clock and the digest stay as they are.
  void emit_for_free(Output output) { outputs_->push_back(std::move(output)); }
  void tell_tenant(ByteView text, VirtualTime at) { emit(log_.add(text, at)); }
  // Returns the encoded Response, which lasts until the next reply.
  ByteView send(InputId id, const Response& response, VirtualTime at);
  void replay(InputId id, ByteView response, VirtualTime at);
  void free_large_buffer() {
    if (is_large(payload_.size())) [[unlikely]]
      Bytes().swap(payload_);
  }

  // True if a notice of a large body had to be given first. The guest then waits, and the work is
  // to be tried again.
  bool gives_notice(VirtualTime at, size_t output_size = 0);
  // The host has had to copy a large body. That is not replicated.
  void on_large_body(VirtualTime at) {
    handles_large_body_until_ = std::max(handles_large_body_until_, at + kLargeBodyNoticeSpan);
  }
  bool handles_large_body(VirtualTime now) const { return now < handles_large_body_until_; }

  void prefetch() const { arena_.prefetch(); }
  void add_to(memory::GuestLines& lines) const {
    lines.data.add(payload_.data(), 2 * memory::WorkingSet::kLineSize);
  }

 private:
  guest::Process& process() const { return supervisor_.process(); }
  void emit_reply(InputId id, VirtualTime at);

  const Supervisor& supervisor_;
  const memory::PageHasher& hasher_;
  Digest& digest_;
  ByteAllowance<VirtualTime>& allowance_;
  LogTail& log_;
  LargeBodyNotices& notices_;
  uint32_t bandwidth_mib_;

  VirtualTime handles_large_body_until_;
  OutputArena arena_;
  std::vector<Output>* outputs_ = nullptr;
  Bytes payload_;  // Scratch space: the last Reply that was sent.
};

}  // namespace tercet::replica
