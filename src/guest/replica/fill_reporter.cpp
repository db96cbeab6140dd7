#include "guest/replica/fill_reporter.h"

#include "common/base/codec.h"
#include "common/base/format_rules.h"

namespace tercet::replica {

FillReporter::FillReporter(Dependencies with, std::optional<Output> last)
    : with_(with),
      last_(std::move(last)),
      last_fill_(last_ ? decode<GuestFill>(last_->payload).value_or(GuestFill{}) : GuestFill{}) {}

void FillReporter::report(VirtualTime at) {
  if (!format_rules::keeps_keys_for_their_lifetime(with_.format)) return;
  GuestFill fill = last_fill_;
  fill.keys_percent = with_.keys.fill_percent();
  if (!with_.supervisor.is_busy()) {  // Otherwise its memory and files may yet be taken back.
    const uint64_t limit = uint64_t{with_.supervisor.spec().memory_mib} << 20;
    fill.memory_percent = 100 * with_.memories.guest->size() / std::max<uint64_t>(limit, 1);
    fill.data = with_.supervisor.process().data_fill();
  }
  if (fill == last_fill_) return;
  const GuestFill last = std::exchange(last_fill_, fill);
  last_ = {OutputKind::kFill, last_ ? last_->id + 1 : 1, at, SharedBytes(encode(fill))};
  with_.emitter.emit(*last_);
  constexpr uint8_t kWorthAWarning = 80;
  if (last.keys_percent >= kWorthAWarning || fill.keys_percent < kWorthAWarning) return;
  with_.emitter.tell_tenant(
      fmt::format("[tercet: the room for idempotency keys is {}% full. At 100%, new keys get 503 "
                  "unless they are UUIDv7s. Send those, or shorten --key-lifetime.]\n",
                  fill.keys_percent),
      at);
}

}  // namespace tercet::replica
