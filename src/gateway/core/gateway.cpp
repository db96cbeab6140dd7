#include "gateway/core/gateway.h"

#include "gateway/core/desk.h"

namespace tercet::gateway {
namespace {

constexpr Duration kDoze = 500us;
constexpr size_t kRememberedReleases = 1 << 14;

}  // namespace

Gateway::Gateway(Loop& loop, Network& network, Options options)
    : loop_(loop), options_(std::move(options)), timer_(loop.make_timer([this] { on_tick(); })) {
  HostLinks::Handler handler;
  handler.on_message = [this](const HostId& from, auto addressed, RealTime now) {
    Desk* desk = desk_of(addressed.guest);
    if (!desk) return;
    desk->sequencer().receive(from, addressed.session, std::move(addressed.message), now);
    stir(addressed.guest);
  };
  handler.on_lost = [this](const Member& member) {
    for (auto& [id, guest] : guests_) {
      if (guest.desk->sequencer().on_link_lost(member, loop_.now())) stir(id);
    }
  };
  links_ = std::make_unique<HostLinks>(loop, network, std::move(handler));
}

Gateway::~Gateway() = default;

Desk* Gateway::desk_of(GuestId guest) const {
  const auto found = guests_.find(guest);
  return found == guests_.end() ? nullptr : found->second.desk.get();
}

void Gateway::assign(const GuestSpec& spec, const Assignment& assignment) {
  const GuestId id = spec.id;
  if (Desk* desk = desk_of(id)) {
    if (assignment.epoch < desk->epoch()) return;
    if (assignment.epoch == desk->epoch()) {
      desk->reassign(assignment);
      return stir(id);
    }
    release(id);
  }
  if (const auto old = released_.find(id); old != released_.end()) {
    if (assignment.epoch <= old->second) return;
    released_.erase(old);
  }
  auto desk =
      std::make_unique<Desk>(spec, assignment, options_, loop_, *links_, [this, id] { stir(id); });
  desk->sequencer().set_recorder(recorder_);
  guests_[id].desk = std::move(desk);
  stir(id);
}

void Gateway::release(GuestId guest) {
  auto node = guests_.extract(guest);
  if (!node) return;
  schedule(guest, node.mapped(), std::nullopt);
  if (released_.size() == kRememberedReleases) released_.erase(released_.begin());
  released_[guest] = node.mapped().desk->epoch();
  released_latencies_.add(node.mapped().desk->latencies());
  node.mapped().desk->close("the guest has stopped or moved");
}

bool Gateway::admits(GuestId guest, Triage::Queue queue, RealTime now) {
  const auto found = guests_.find(guest);
  if (found == guests_.end() || found->second.triage.admits(queue, now)) return true;
  ++shed_;
  found->second.desk->count_refusal();
  return false;
}

void Gateway::submit(GuestId guest, const ClientInput& input, Await await, Respond respond) {
  Desk* desk = desk_of(guest);
  if (!desk) return respond({.verdict = Verdict::kUnavailable, .reason = "the guest is not here"});
  desk->submit(input, await, std::move(respond));

  // Inputs wait for the tick anyway, so a busy gateway takes them a few at a time.
  const RealTime now = loop_.now();
  if (now - std::exchange(last_input_at_, now) < kDoze) loop_.doze_until(round_up(now, kDoze));
}

void Gateway::quiesce(GuestId guest, Task drained) {
  Desk* desk = desk_of(guest);
  if (!desk) return loop_.defer(std::move(drained));
  desk->quiesce(std::move(drained));
  stir(guest);
}

void Gateway::stir(GuestId guest) {
  const auto found = guests_.find(guest);
  if (found == guests_.end() || std::exchange(found->second.stirred, true)) return;
  if (stirred_.empty()) loop_.defer([this] { attend_stirred(); });
  stirred_.push_back(guest);
}

void Gateway::attend_stirred() {
  const protocol::Sequencer::Now now{loop_.now(), loop_.wall_time()};
  for (const GuestId id : std::exchange(stirred_, {})) {
    const auto found = guests_.find(id);
    if (found == guests_.end()) continue;
    Guest& guest = found->second;
    guest.stirred = false;
    std::optional<RealTime> next = guest.desk->attend(now);
    // A tick that is already due must not be put off to the next.
    if (guest.next_tick && *guest.next_tick <= now.real) next = guest.next_tick;
    schedule(id, guest, next);
  }
  links_->flush();
  if (!ticks_.empty() && (!timer_set_for_ || ticks_.begin()->first < *timer_set_for_)) {
    timer_set_for_ = ticks_.begin()->first;
    timer_->set(*timer_set_for_);
  }
}

void Gateway::on_tick() {
  timer_set_for_.reset();
  const RealTime now = loop_.now();
  while (!ticks_.empty() && ticks_.begin()->first <= now) {
    const GuestId id = ticks_.begin()->second;
    Guest& guest = guests_.at(id);
    schedule(id, guest, std::nullopt);
    guest.desk->tick(now);
    stir(id);
  }
  attend_stirred();
}

void Gateway::schedule(GuestId id, Guest& guest, std::optional<RealTime> when) {
  if (when == guest.next_tick) return;
  if (guest.next_tick) ticks_.erase({*guest.next_tick, id});
  if (when) ticks_.emplace(*when, id);
  guest.next_tick = when;
}

std::vector<GuestReport> Gateway::reports() const {
  std::vector<GuestReport> reports;
  for (const auto& [id, guest] : guests_) reports.push_back(guest.desk->report(loop_.now()));
  return reports;
}

std::vector<Output> Gateway::log_of(GuestId guest) const {
  const Desk* desk = desk_of(guest);
  return desk ? std::vector(desk->log().begin(), desk->log().end()) : std::vector<Output>{};
}

std::vector<record::Decided> Gateway::decisions_of(GuestId guest) const {
  const Desk* desk = desk_of(guest);
  return desk ? desk->sequencer().recent_decisions() : std::vector<record::Decided>{};
}

void Gateway::set_recorder(record::Recorder* recorder) {
  recorder_ = recorder;
  for (auto& [id, guest] : guests_) guest.desk->sequencer().set_recorder(recorder);
}

GatewayCounters Gateway::counters() const {
  GatewayCounters counters = links_->counters();
  counters.shed = shed_;
  return counters;
}

Latencies Gateway::latencies() const {
  Latencies all = released_latencies_;
  for (const auto& [id, guest] : guests_) all.add(guest.desk->latencies());
  return all;
}

}  // namespace tercet::gateway
