#include "gateway/archive/archive_links.h"

#include "common/base/codec.h"

namespace tercet::gateway {
namespace {

// Silence is counted in periods, so that a gateway that was paused blames nobody.
constexpr unsigned kPingArchiverAfter = 4;
constexpr unsigned kCloseArchiverAfter = 16;
constexpr size_t kFullArchiveFrame = 4 << 20;
constexpr size_t kMaxArchiveBacklog = 32 << 20;
constexpr size_t kBatchParts = 16;
constexpr size_t kFullBatchPart = 1 << 20;  // For each archiver.
constexpr Duration kBetweenBatchParts = 13ms;

}  // namespace

ArchiveLinks::ArchiveLinks(Loop& loop, Network& network) : loop_(loop), network_(network) {}

void ArchiveLinks::subscribe(GuestId guest, Subscriber& subscriber) {
  subscribers_[guest] = &subscriber;
  if (timer_) return;
  timer_ = loop_.make_timer([this] { on_period(); });
  set_timer(loop_.now() + kBatchPeriod);
}

void ArchiveLinks::unsubscribe(GuestId guest, const Subscriber& subscriber) {
  const auto found = subscribers_.find(guest);
  if (found != subscribers_.end() && found->second == &subscriber) subscribers_.erase(found);
}

ArchiveLinks::Channel& ArchiveLinks::channel_to(const ArchiverAddress& archiver) {
  Channel& channel = channels_[archiver];
  if (channel.link) return channel;
  channel.link = network_.connect(archiver.address, the_node(Role::kArchiver, archiver.id));
  channel.link->start({[this, archiver](const SharedBytes& frame) { on_frame(archiver, frame); },
                       [this, archiver] { close(archiver); }});
  channel.link->send(encode(archive::ArchiverHello{archiver.id, archive::FeedLink{}}));
  return channel;
}

void ArchiveLinks::send(const ArchiverAddress& to, const GuestSpec& guest, Epoch epoch,
                        const archive::FromGateway& message) {
  Channel& channel = channel_to(to);
  encode_to(channel.frame, succession_of(guest), guest.id, epoch, message);
  if (channel.frame.size() >= kFullArchiveFrame)
    channel.link->send(std::exchange(channel.frame, {}));
  request_flush();
}

void ArchiveLinks::request_flush() {
  if (!std::exchange(is_flush_requested_, true)) loop_.defer(lifetime_.guard([this] { flush(); }));
}

bool ArchiveLinks::is_congested(const ArchiverAddress& archiver) const {
  const auto found = channels_.find(archiver);
  return found != channels_.end() && found->second.link->backlog() > kMaxArchiveBacklog;
}

bool ArchiveLinks::counts(const ArchiverAddress& archiver) const {
  const auto found = channels_.find(archiver);
  return found != channels_.end() && found->second.view.counts();
}

std::optional<size_t> ArchiveLinks::find_majority(
    std::span<const ArchiverAddress* const> archivers) const {
  std::vector<const archive::SetView*> views;
  for (const ArchiverAddress* archiver : archivers) {
    const auto found = channels_.find(*archiver);
    if (found != channels_.end()) views.push_back(&found->second.view);
  }
  const std::vector<size_t> most = archive::find_majority(views);
  return most.empty() ? std::nullopt : std::optional<size_t>(views[most.front()]->size);
}

void ArchiveLinks::flush() {
  is_flush_requested_ = false;
  for (auto& [archiver, channel] : channels_) {
    if (!channel.frame.empty()) channel.link->send(std::exchange(channel.frame, {}));
  }
}

void ArchiveLinks::on_frame(const ArchiverAddress& from, const SharedBytes& frame) {
  channels_.at(from).silent_periods = 0;
  for (Decoder decoder(frame); !decoder.at_end();) {
    const auto [succession, guest, epoch, message] =
        decoder.take<archive::ForGuest<archive::ToGateway>>();
    if (!decoder.ok()) return close(from);
    if (const auto* view = std::get_if<archive::SetView>(&message)) {
      if (view->counts() && view->starts.front().archiver != from.id) return close(from);
      channels_.at(from).view = *view;
      for (const auto& [id, each] : subscribers_) each->on_view_changed();
      continue;
    }
    const auto subscriber = subscribers_.find(guest);
    if (subscriber != subscribers_.end()) subscriber->second->on_message(from, epoch, message);
  }
}

void ArchiveLinks::close(ArchiverAddress archiver) {
  channels_.erase(archiver);
  for (const auto& [guest, subscriber] : subscribers_) subscriber->on_link_lost(archiver);
}

void ArchiveLinks::set_timer(RealTime when) {
  timer_set_for_ = when;
  timer_->set(when);
}

void ArchiveLinks::on_frames_sent() {
  if (timer_ && timer_set_for_ - loop_.now() <= Timing{}.tick) set_timer(loop_.now());
}

void ArchiveLinks::on_period() {
  if (next_in_batch_) return send_part_of_batch();
  // A link may still have the last entries of a guest that has gone. So one that nobody needs is
  // no longer pinged, and closes by its silence.
  if (subscribers_.empty() && channels_.empty()) return timer_.reset();
  std::vector<ArchiverAddress> silent;
  for (auto& [archiver, channel] : channels_) {
    if (++channel.silent_periods == kPingArchiverAfter && !subscribers_.empty())
      channel.link->send({});
    if (channel.silent_periods > kCloseArchiverAfter) silent.push_back(archiver);
  }
  for (const ArchiverAddress& archiver : silent) close(archiver);
  next_period_ = loop_.now() + kBatchPeriod;
  request_flush();
  send_part_of_batch();
}

// Sending the logs of hundreds of guests at once would hold up a tick.
void ArchiveLinks::send_part_of_batch() {
  const auto is_full = [](const auto& each) { return each.second.frame.size() >= kFullBatchPart; };
  auto next = subscribers_.lower_bound(next_in_batch_.value_or(GuestId{}));
  for (size_t left = std::max(kBatchParts, subscribers_.size() / kBatchParts);
       left > 0 && next != subscribers_.end() && std::ranges::none_of(channels_, is_full); --left)
    next++->second->on_batch_due();
  next_in_batch_ = next == subscribers_.end() ? std::nullopt : std::optional(next->first);
  set_timer(next_in_batch_ ? loop_.now() + kBetweenBatchParts : next_period_);
}

}  // namespace tercet::gateway
