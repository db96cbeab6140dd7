#include "gateway/relay/relay_link.h"

#include "common/base/codec.h"
#include "common/base/large_buffer.h"
#include "common/spec/spec.h"

namespace tercet::gateway {
namespace {

constexpr size_t kLargestUnsliced = 8 << 10;
// About 128 MiB a second for all guests. Each is allowed for at a quarter of that, which is twice
// the usual bandwidth. Both are quicker in proportion for a guest that has more.
constexpr size_t kSliceBytes = 32 << 10;
constexpr Duration kSlicePeriod = 250us;
constexpr Duration kAllowancePerByte = 30ns;
constexpr size_t kMaxWaitingBytes = 64 << 20;
// A reply waits for its time at the other end, and a request at its owner. A guest that sent more
// than is allowed for would have more and more wait there, for longer and longer.
constexpr Duration kFurthestAhead = 1s;
// One turn of the loop can have more to send than a link's message may carry.
constexpr size_t kFullFrame = 1 << 20;

}  // namespace

RelayLink::RelayLink(Loop& loop, std::unique_ptr<Link> link, Duration allowance, Handler handler)
    : loop_(loop),
      link_(std::move(link)),
      allowance_(allowance),
      handler_(std::move(handler)),
      beat_timer_(loop.make_timer([this] { beat(); })),
      slice_timer_(loop.make_timer([this] { send_slices(); })),
      heard_at_(loop.now()) {
  link_->start({[this](const SharedBytes& frame) { receive(frame); }, [this] { lose(); }});
  beat();
}

bool RelayLink::is_usable() const {
  return was_heard_ && !peer_is_leaving_ && loop_.now() - heard_at_ < kDoubt;
}

bool RelayLink::has_room(GuestId guest, size_t size) const {
  const auto busy = slices_due_.find(guest);
  const bool is_far_ahead =
      busy != slices_due_.end() && busy->second.until > loop_.now() + allowance_ + kFurthestAhead;
  if (is_far_ahead && size > kLargestUnsliced / 2) return false;
  const size_t ahead = must_slice(guest, size) ? bytes_to_slice_ : 0;
  return unsent_.size() + link_->backlog() + ahead <= kMaxWaitingBytes;
}

bool RelayLink::must_slice(GuestId guest, size_t size) const {
  return size > kLargestUnsliced || to_slice_.contains(guest);
}

RealTime RelayLink::allow_for(GuestId guest, uint32_t bandwidth_mib, size_t size, RealTime ready) {
  RealTime due = ready + allowance_;
  if (const auto busy = slices_due_.find(guest); busy != slices_due_.end()) {
    due = std::max(due, busy->second.until);
  }
  if (size <= kLargestUnsliced / 2) return due;
  const int64_t haste = 1 + (int64_t{bandwidth_mib} - 1) / GuestSpec::kUsualBandwidthMib;
  due += static_cast<int64_t>(size) * kAllowancePerByte / haste;
  slices_due_[guest] = {due, haste};
  return due;
}

void RelayLink::send(GuestId guest, const RelayMessage& message) {
  const size_t start = unsent_.size();
  encode_to(unsent_, message);
  const size_t size = unsent_.size() - start;
  if (!must_slice(guest, size)) return unsent_.size() >= kFullFrame ? flush() : flush_soon();

  if (to_slice_.empty()) slice_timer_->set(loop_.now());
  to_slice_[guest].parts.push_back({SharedBytes(unsent_.substr(start))});
  bytes_to_slice_ += size;
  unsent_.resize(start);
  if (size > kLargestUnsliced) unsent_.shrink_to_fit();
}

// The two encodings first differ at the body's length.
void RelayLink::send_around(GuestId guest, ByteView bodiless, ByteView with_a_byte,
                            const SharedBytes& body) {
  const size_t place = std::ranges::mismatch(bodiless, with_a_byte).in1 - bodiless.begin();
  TERCET_CHECK(place < bodiless.size() && bodiless[place] == 0);
  if (to_slice_.empty()) slice_timer_->set(loop_.now());
  for (const Part& part :
       {Part{SharedBytes(Bytes(bodiless.substr(0, place)) + encode(body.size())), false},
        Part{body, false}, Part{SharedBytes(Bytes(bodiless.substr(place + 1)))}}) {
    to_slice_[guest].parts.push_back(part);
    bytes_to_slice_ += part.bytes.size();
  }
}

void RelayLink::announce_leaving() {
  is_leaving_ = true;
  flush_soon();
}

void RelayLink::flush_soon() {
  if (!std::exchange(flushing_soon_, true)) loop_.defer(lifetime_.guard([this] { flush(); }));
}

void RelayLink::flush() {
  flushing_soon_ = false;
  link_->send(encode(RelayHeader{.sent_at = loop_.now(), .is_leaving = is_leaving_}) + unsent_);
  unsent_.clear();
}

// The more that goes in one period, the longer a small message may wait behind it. So it is more
// only while a guest with more bandwidth has something to send.
int64_t RelayLink::greatest_haste() const {
  int64_t haste = 1;
  for (const auto& [guest, queue] : to_slice_) {
    const auto allowed = slices_due_.find(guest);
    if (allowed != slices_due_.end()) haste = std::max(haste, allowed->second.haste);
  }
  return haste;
}

void RelayLink::send_slices() {
  const size_t most = std::min(kSliceBytes * greatest_haste(), kFullFrame);
  for (size_t room = link_->backlog() == 0 ? most : 0; room > 0 && !to_slice_.empty();) {
    auto next = to_slice_.upper_bound(last_sliced_);
    if (next == to_slice_.end()) next = to_slice_.begin();
    auto& [guest, queue] = *next;
    last_sliced_ = guest;
    const ByteView part =
        queue.parts.front().bytes.view().substr(queue.sent, std::min(room, kSliceBytes));
    room -= part.size();
    bytes_to_slice_ -= part.size();
    queue.sent += part.size();
    const bool is_last = queue.sent == queue.parts.front().bytes.size();
    encode_to(unsent_,
              RelayMessage(RelaySlice{guest, is_last && queue.parts.front().ends_message, part}));
    if (!is_last) continue;
    queue.sent = 0;
    queue.parts.pop_front();
    if (queue.parts.empty()) to_slice_.erase(next);
  }
  if (!unsent_.empty()) flush();
  if (!to_slice_.empty()) slice_timer_->set(loop_.now() + kSlicePeriod);
}

void RelayLink::beat() {
  const RealTime now = loop_.now();
  // A refusal is sent even if there is no room, so a peer that asks and never reads needs an end.
  if (now - heard_at_ > kLost || link_->backlog() > 2 * kMaxWaitingBytes) return lose();
  std::erase_if(slices_due_, [now](const auto& each) { return each.second.until < now - kBeat; });
  flush_soon();
  beat_timer_->set(now + kBeat);
}

void RelayLink::receive(const SharedBytes& frame) {
  Decoder decoder(frame.view());
  const auto header = decoder.take<RelayHeader>();
  if (!decoder.ok() || header.version != kRelayVersion) return lose();
  const bool was_usable = is_usable();
  // What was sent before the link was up has waited for that. A reply at once gives the peer a
  // frame that has not, before it can pass anything on.
  if (!std::exchange(was_heard_, true)) flush_soon();
  heard_at_ = loop_.now();
  peer_is_leaving_ = header.is_leaving;
  clock_.observe(header.sent_at, loop_.received_at());

  while (!decoder.at_end()) {
    const auto message = decoder.take<RelayMessage>();
    if (!decoder.ok() || !deliver(message, frame)) return lose();
  }
  if (!was_usable && is_usable() && handler_.on_usable) handler_.on_usable();
}

bool RelayLink::deliver(const RelayMessage& message, const SharedBytes& frame) {
  const auto* slice = std::get_if<RelaySlice>(&message);
  if (!slice) {
    handler_.on_message(message, frame);
    return true;
  }
  reserve_if_long(partial_[slice->guest], Link::kMaxMessage);
  if (partial_[slice->guest].append(slice->bytes).size() > Link::kMaxMessage) return false;
  if (!slice->is_last) return true;
  const SharedBytes bytes(std::move(partial_.extract(slice->guest).mapped()));
  const auto whole = decode<RelayMessage>(bytes.view());
  if (whole) handler_.on_message(*whole, bytes);
  return whole.has_value();
}

void RelayLink::lose() {
  const Task outlives_link = handler_.on_lost;
  outlives_link();
}

}  // namespace tercet::gateway
