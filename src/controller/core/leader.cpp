#include "controller/core/leader.h"

#include <algorithm>

#include "cluster/membership/keys.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// Gateways report within a round trip, unless they have failed too.
constexpr Duration kRollCall = 300ms;
constexpr Duration kOutOfTouchLimit = 3s;
constexpr Duration kServeLimit = 30s;

}  // namespace

Leader::Leader(const Context& context, const Mirror& mirror, Roster& roster, PulseRecord pulse,
               Store::Revision term)
    : context_(context),
      mirror_(mirror),
      roster_(roster),
      incarnation_(pulse.leader),
      term_(term),
      elected_at_(context.loop.now()),
      in_touch_at_(elected_at_),
      chain_(context, pulse, term,
             {.on_commit = std::bind_front(&Leader::tell_followers, this),
              .on_deposed = [this] { deposed_ = true; }}),
      ledger_(context, mirror, chain_),
      health_(roster, ledger_.fleet()),
      room_(context, ledger_, health_),
      seats_(context, ledger_, health_, room_),
      gateways_(context, ledger_, roster),
      shelf_(context, mirror, chain_, ledger_, term),
      starter_(context, roster, ledger_, shelf_, gateways_, health_, room_),
      kept_(context, mirror, ledger_),
      sweeper_(context, ledger_) {
  roster.begin_term(term, {.on_change = std::bind_front(&Leader::follow_node, this),
                           .on_reports = std::bind_front(&Leader::take_reports, this),
                           .on_quiesced = std::bind_front(&Leader::take_quiesced, this)});
  for (const Store::Item& item : mirror.under(keys::kHosts)) {
    follow_node(Role::kHost, item.key.substr(keys::kHosts.size()));
  }
  for (const Store::Item& item : mirror.under(keys::kGateways)) {
    follow_node(Role::kGateway, item.key.substr(keys::kGateways.size()));
  }
}

Leader::~Leader() { roster_.end_term(); }

bool Leader::is_out_of_touch() const {
  const Duration limit = chain_.stalled() ? 0s : kOutOfTouchLimit;
  return context_.loop.now() - in_touch_at_ > limit + CommitChain::kPulsePeriod &&
         mirror_.under(keys::kControllers).size() > 1;
}

void Leader::end() {
  starter_.cancel_all({Refusal::Kind::kNotLeader, "the leader has changed: try again"});
  chain_.fail_waiters();
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    waiter.done(refuse(Refusal::Kind::kUnavailable,
                       "the leader changed meanwhile: see `tercet status` for the outcome"));
  }
}

bool Leader::decides() const { return ready_ && !deposed_ && !chain_.stalled(); }

bool Leader::has_heard_everybody() const {
  return !roster_.awaits(Role::kGateway) && !roster_.awaits(Role::kHost) &&
         !roster_.awaits_reports();
}

void Leader::tick() {
  const RealTime now = context_.loop.now();
  const bool cut_off =
      roster_.is_cut_off_from(Role::kGateway) || roster_.is_cut_off_from(Role::kHost);
  if (!cut_off || ledger_.guests().empty()) in_touch_at_ = now;
  ready_ = ready_ || now - elected_at_ >= kRollCall || has_heard_everybody();

  if (decides()) {
    kept_.tick();
    gateways_.tick();
    seats_.review_troubled();
    starter_.tick();
    room_.tick();
    shelf_.tick();
    sweeper_.tick();
  } else if (chain_.stuck()) {
    starter_.cancel_all(check_writable().error());
  }
  answer_waiters();
  chain_.tick();
}

void Leader::follow_node(Role role, const std::string& id) {
  if (role == Role::kGateway) {
    gateways_.set_gateway({id}, context_.read<GatewayRecord>(mirror_.get(keys::kGateways + id)));
  } else if (role == Role::kHost) {
    const auto record = context_.read<HostRecord>(mirror_.get(keys::kHosts + id));
    const auto known = ledger_.hosts().find({id});
    if (!record || known == ledger_.hosts().end() ||
        known->second.incarnation != record->incarnation) {
      health_.clear({id});
    }
    ledger_.set_host({id}, record, roster_.is_up(role, id));
  }
}

const Guest* Leader::find_owned(const Hello& by, GuestId id) const {
  const Guest* guest = ledger_.find(id);
  return guest && guest->assignment().gateway_incarnation == by.incarnation ? guest : nullptr;
}

void Leader::take_reports(const Hello& from, const Reports& reports) {
  std::vector<GuestId> reported;
  for (const GuestReport& report : reports.guests) {
    if (find_owned(from, report.guest) && ledger_.take(report)) reported.push_back(report.guest);
  }
  if (!decides()) return seats_.review_later(reported);
  for (const GuestId id : reported) {
    gateways_.review(*ledger_.find(id));
    seats_.review(id);
  }
  if (seats_.has_freed_room()) seats_.review_troubled();
  answer_waiters();
}

void Leader::take_quiesced(const Hello& from, const Quiesce& quiesced) {
  const Guest* guest = find_owned(from, quiesced.guest);
  if (guest && guest->assignment().epoch == quiesced.epoch) gateways_.take_quiesced(*guest);
}

// Hosts first: a gateway that is told of a learner calls it at once.
void Leader::tell_followers(const std::vector<Store::Write>& writes, Store::Revision revision) {
  std::map<HostId, News> for_hosts;
  std::optional<News> for_gateways;
  for (const auto& [key, value] : writes) {
    News* news = nullptr;
    if (const auto host = keys::host_of_residency(key)) {
      news = &for_hosts.try_emplace(*host, News{revision}).first->second;
    } else if (key.starts_with(keys::kRoutes)) {
      news = for_gateways ? &*for_gateways : &for_gateways.emplace(News{revision});
    }
    if (news && value) news->records.push_back({key, value, revision});
  }
  for (const auto& [id, news] : for_hosts) roster_.tell(Role::kHost, id.value, news);
  if (!for_gateways) return;
  for (const auto& [id, record] : gateways_.gateways()) {
    roster_.tell(Role::kGateway, id.value, *for_gateways);
  }
}

void Leader::await_serving(GuestId guest, Epoch epoch, Done<GuestStatus> done,
                           Duration start_up_patience) {
  waiters_.push_back(
      {guest, epoch, context_.loop.now() + kServeLimit, std::move(done), start_up_patience});
}

void Leader::answer_waiters() {
  const auto outcome_for = [&](Waiter& waiter) -> std::optional<Outcome<GuestStatus>> {
    const Guest* guest = ledger_.find(waiter.guest);
    if (!guest) return refuse(Refusal::Kind::kConflict, "it was stopped before it served");
    const bool runs = guest->is(GuestState::kServing) || guest->is(GuestState::kHalted);
    if (runs && !guest->assignment().fresh && guest->assignment().epoch >= waiter.epoch) {
      const RealTime now = context_.loop.now();
      waiter.serving_since = waiter.serving_since.value_or(now);
      const bool settled =
          guest->is(GuestState::kHalted) || guest->report->lifecycle == Lifecycle::kReady;
      if (!settled && now - *waiter.serving_since < waiter.start_up_patience) return std::nullopt;
      return describe(*guest);
    }
    if (context_.loop.now() < waiter.deadline) return std::nullopt;
    return refuse(Refusal::Kind::kUnavailable,
                  "{} does not serve yet: see `tercet status`, and wait or stop it", guest->name());
  };
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (auto outcome = outcome_for(*waiter)) {
      const Done<GuestStatus> done = std::move(waiter->done);
      waiters_.erase(waiter);
      done(std::move(*outcome));
    }
  }
}

}  // namespace tercet::controller
