#include "guest/replica/fill_reporter.h"

#include "common/base/codec.h"
#include "common/model/restored_memory.h"

namespace tercet::replica {

FillReporter::FillReporter(Dependencies with, std::optional<Output> last)
    : with_(with),
      last_(std::move(last)),
      last_fill_(last_ ? decode<GuestFill>(last_->payload).value_or(GuestFill{})
                       : first_fill(with.supervisor.spec())) {}

void FillReporter::emit(VirtualTime at, const GuestFill& fill) {
  last_fill_ = fill;
  last_ = {OutputKind::kFill, last_ ? last_->id + 1 : 1, at, SharedBytes(encode(fill))};
  with_.emitter.emit(*last_);
}

void FillReporter::report_feed(VirtualTime at, const FeedStatus& feed) {
  if (feed == last_fill_.feed) return;
  GuestFill fill = last_fill_;
  fill.feed = feed;
  emit(at, fill);
}

void FillReporter::report(VirtualTime at, DroppedWork more) {
  GuestFill fill = last_fill_;
  fill.dropped.crashes += more.crashes;
  fill.dropped.results += more.results;
  fill.keys_percent = with_.keys.fill_percent();
  fill.keys_went_to_disk =
      with_.keys.is_on_disk() && !starts_with_keys_on_disk(with_.supervisor.spec().key_history);
  if (!with_.supervisor.is_busy()) {  // Otherwise its memory and files may yet be taken back.
    const uint64_t limit = uint64_t{with_.supervisor.spec().memory_mib} << 20;
    fill.memory_percent = 100 * with_.memories.guest->size() / std::max<uint64_t>(limit, 1);
    fill.data = with_.supervisor.process().data_fill();
  }
  fill.wait = with_.supervisor.wait();
  fill.data.store_is_full |= fill.wait == GuestWait::kRoom;
  // A restored guest is reported as due to restart from the start, which is news only if it is
  // late.
  const VirtualTime held_until = with_.supervisor.holds_requests_until();
  const bool has_news = fill.wait == GuestWait::kRestAfterRestore
                            ? at >= held_until && (!last_ || last_->at < held_until)
                            : fill.wait != GuestWait::kNothing && fill.wait != last_fill_.wait;
  if (fill == last_fill_ && !has_news) return;
  const GuestFill last = last_fill_;
  emit(at, fill);
  if (has_news)
    with_.emitter.tell_tenant(fmt::format("[tercet: the guest {}.]\n", explain(fill.wait)), at);
  constexpr uint8_t kWorthAWarning = 80;
  if (last.keys_percent >= kWorthAWarning || fill.keys_percent < kWorthAWarning) return;
  with_.emitter.tell_tenant(
      fmt::format("[tercet: the room for idempotency keys is {}% full. At 100%, new keys get 503 "
                  "unless they are UUIDv7s. Send those, or shorten --key-lifetime.]\n",
                  fill.keys_percent),
      at);
}

}  // namespace tercet::replica
