#include "gateway/core/host_links.h"

#include <utility>
#include <vector>

#include "common/base/probe.h"

namespace tercet::gateway {
namespace {

// Silence is counted in sweeps, not in time, so that a gateway that was paused blames nobody.
constexpr Duration kSweepPeriod = 500ms;
// So a host has 2.5 s to answer a ping, which is clear of the bound on its replicas' gap.
constexpr unsigned kPingAfterSweeps = 1;
// Its seats then have 2 s to be replaced, before the link is closed and they are down.
constexpr unsigned kDoubtAfterSweeps = 2;
constexpr unsigned kCloseAfterSweeps = 6;

constexpr Duration kReachCheckPeriod = 100ms;
// Not every frame calls for an answer, so a host is pinged before it counts as unreached.
constexpr unsigned kChecksPerPing = 3;
// No guest can keep a deadline over such a round trip.
constexpr Duration kFarRoundTrip = 250ms;

}  // namespace

HostLinks::HostLinks(Loop& loop, Network& network, Handler handler)
    : loop_(loop),
      network_(network),
      handler_(std::move(handler)),
      sweeper_(loop.make_timer([this] { sweep(); })),
      reach_timer_(loop.make_timer([this] { check_reach(); })) {
  if (handler_.on_unreached) check_reach();
  sweeper_->set(loop_.now() + kSweepPeriod);
}

void HostLinks::let_go(const Member& member) {
  if (--users_[member] == 0) users_.erase(member);
}

HostLinks::Channel& HostLinks::channel_to(const Member& member) {
  Channel& channel = channels_[member];
  if (channel.link) return channel;
  channel.member = member;
  channel.link = network_.connect(member.address, the_node(Role::kHost, member.host.value));
  channel.link->start({[this, &channel](SharedBytes frame) { on_frame(channel, frame); },
                       [this, &channel] { close(channel, channel.echo.has_value()); }});
  channel.link->send(protocol::encode_hello({.to = member.host}));
  return channel;
}

void HostLinks::send(const Member& to, GuestId guest, protocol::Session session,
                     const protocol::ToFollower& message) {
  Channel& channel = channel_to(to);
  if (channel.frame.empty()) unflushed_.push_back(&channel);
  channel.frame.add(guest, session, message);
  if (channel.frame.full()) send_frame(channel);
}

void HostLinks::flush() {
  for (Channel* channel : unflushed_) {
    if (!channel->frame.empty()) send_frame(*channel);
  }
  unflushed_.clear();
}

bool HostLinks::probe(const Member& member) {
  Channel& channel = channel_to(member);
  const bool was_probed = std::exchange(channel.kept_for_sweeps, kCloseAfterSweeps) > 0;
  send_frame(channel);
  return std::exchange(channel.was_heard, false) && was_probed;
}

std::optional<WallTime> HostLinks::calendar_of(const Member& member) const {
  const auto found = channels_.find(member);
  return found == channels_.end() ? std::nullopt : found->second.calendar;
}

void HostLinks::send_frame(Channel& channel) {
  Bytes frame = channel.frame.finish({loop_.now().time_since_epoch(), channel.echo});
  channel.awaits_answer = true;
  ++counters_.frames_sent;
  counters_.bytes_sent += frame.size();
  channel.link->send(std::move(frame));
}

void HostLinks::on_frame(Channel& channel, const SharedBytes& frame) {
  const auto opened = protocol::open_frame(frame);
  if (!opened) return close(channel);
  const Duration sent_at = opened->first.sent_at;
  const RealTime latest = loop_.received_at();
  channel.echo = latest.time_since_epoch() - sent_at;  // LinkClock needs a bound, not an estimate.
  const RealTime now = channel.dater.date(sent_at, loop_.received_after(), latest);
  channel.calendar = opened->first.calendar;
  channel.silent_sweeps = 0;
  channel.was_heard = true;
  channel.awaits_answer = false;
  // In seconds, since a host may give any number, and the sum must not overflow.
  if (const auto echo = opened->first.echo) {
    const bool is_far = to_seconds(*echo) + to_seconds(*channel.echo) > to_seconds(kFarRoundTrip);
    // A host that has just woken seems far too, until it has been pinged.
    if (is_far && !channel.is_far) channel.untimely_checks = kChecksPerPing - 1;
    channel.is_far = is_far;
  }
  if (!channel.is_far) channel.untimely_checks = 0;

  bool proposes = false;
  const bool well_formed = protocol::read_messages<protocol::ToSequencer>(
      opened->second, [&](protocol::Addressed<protocol::ToSequencer> addressed) {
        const auto* progress = std::get_if<protocol::Progress>(&addressed.message);
        proposes = proposes || (progress && (progress->offer || !progress->proposals.empty()));
        handler_.on_message(channel.member.host, std::move(addressed), now);
      });
  ++counters_.frames_received;
  counters_.proposal_frames += proposes;
  counters_.bytes_received += frame.size();
  if (!well_formed) close(channel);
}

void HostLinks::close(Channel& channel, bool was_reset) {
  const Member member = channel.member;
  std::erase(unflushed_, &channel);
  channels_.erase(member);
  handler_.on_lost(member, was_reset);
}

void HostLinks::check_reach() {
  reach_timer_->set(loop_.now() + kReachCheckPeriod);
  std::vector<HostId> unreached;
  for (auto& [member, channel] : channels_) {
    if (!channel.awaits_answer && !channel.is_far) continue;
    if (++channel.untimely_checks % kChecksPerPing == 0) send_frame(channel);
    if (channel.untimely_checks * kReachCheckPeriod >=
        kChecksPerPing * kReachCheckPeriod + kPingPatience)
      unreached.push_back(member.host);
  }
  if (!unreached.empty()) handler_.on_unreached(std::move(unreached));
}

void HostLinks::sweep() {
  std::vector<Channel*> finished;
  std::vector<Member> doubted;
  for (auto& [member, channel] : channels_) {
    if (channel.kept_for_sweeps > 0) --channel.kept_for_sweeps;
    if (++channel.silent_sweeps > kCloseAfterSweeps) {
      TERCET_PROBE("gateway: closed a silent link");
      finished.push_back(&channel);
    } else if (!users_.contains(member) && channel.kept_for_sweeps == 0) {
      finished.push_back(&channel);
    } else if (channel.silent_sweeps > kPingAfterSweeps) {
      send_frame(channel);
      if (channel.silent_sweeps == kDoubtAfterSweeps + 1) doubted.push_back(member);
    }
  }
  for (Channel* channel : finished) close(*channel);
  for (const Member& member : doubted) handler_.on_doubted(member);
  sweeper_->set(loop_.now() + kSweepPeriod);
}

}  // namespace tercet::gateway
