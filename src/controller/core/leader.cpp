#include "controller/core/leader.h"

#include <algorithm>

#include "cluster/membership/site_id.h"
#include "cluster/records/keys.h"
#include "controller/policy/timings.h"
#include "controller/state/agreed_calendar.h"

namespace tercet::controller {

using namespace cluster;

Leader::Leader(const Context& context, const Mirror& mirror, FailureDetector& detector,
               const HouseCheck& house_check, PulseRecord pulse, Store::Revision term,
               const Start& start)
    : context_(context),
      mirror_(mirror),
      detector_(detector),
      term_(term),
      trusts_etcd_(start.trusts_etcd),
      elected_at_(context.loop.now()),
      in_touch_at_(elected_at_),
      ticked_at_(elected_at_),
      chain_(context, pulse, term,
             {.on_commit = std::bind_front(&Leader::tell_followers, this),
              .on_deposed = [this] { deposed_ = true; }}),
      actions_(context, mirror, chain_),
      state_(context, mirror, chain_),
      register_(context, mirror, start.pages, chain_),
      past_(context, register_, start.past_limits),
      replicator_(context, {mirror, chain_, state_, archivers_, register_,
                            std::bind_front(&Format5Records::was_read, &format5_),
                            std::bind_front(&Format5Records::read_former_sites, &format5_),
                            start.expects_archivers, start.trusts_etcd}),
      health_(std::bind_front(&FailureDetector::status_of, &detector), state_.fleet()),
      defragmenter_(context, state_, health_),
      standbys_(context, state_, health_),
      seats_(context, state_, health_, defragmenter_, standbys_, repairs_, successions_),
      transfers_(context.loop, state_, detector),
      gateways_(context, state_, health_, detector, repairs_),
      modules_(context, detector, state_),
      quotas_(context, state_, register_),
      names_(context, state_, register_, past_),
      quarantine_(context, {mirror, chain_, state_, health_, names_, actions_}),
      damaged_(mirror),
      shares_(context, mirror, chain_, state_, quotas_),
      stopper_(context, {detector, chain_, state_, gateways_, names_, shares_, actions_, archivers_,
                         successions_, health_, replicator_}),
      env_keys_(context, {detector, state_, modules_.courier()}),
      timing_(context, mirror, chain_, state_),
      kept_specs_(context, mirror, detector, state_, modules_),
      deployer_(context, detector, chain_, state_, modules_,
                {successions_, quotas_, names_, shares_, timing_, kept_specs_, formats_, stopper_,
                 archivers_, rebuilder_, house_check, withdrawals_},
                health_, defragmenter_, standbys_, actions_),
      kept_(context, mirror, state_, format5_),
      rebuilder_(context, {mirror, detector, chain_, state_, health_, modules_, actions_,
                           successions_, kept_}),
      sweeper_(context, mirror),
      formats_(context, mirror, state_, rebuilder_, replicator_, archivers_),
      reporter_(context, mirror, detector, chain_, state_, health_, seats_, kept_, shares_,
                damaged_, replicator_),
      waiters_(context.loop, state_, reporter_),
      upgrader_(context, detector, chain_, state_, modules_, quotas_, archivers_, reporter_,
                actions_),
      commands_(context, {mirror, detector, chain_, state_, health_, seats_, gateways_, deployer_,
                          stopper_, successions_, kept_, quotas_, waiters_, actions_, quarantine_,
                          register_, archivers_, token_waiters_}) {
  register_.on_taken(std::bind_front(&Leader::follow_register, this));
  detector.begin_term(
      term, {.on_change = std::bind_front(&Leader::follow_node, this),
             .on_reports = std::bind_front(&Leader::take_reports, this),
             .on_mark = std::bind_front(&ClusterState::note_saved, &state_),
             .on_quiesced = std::bind_front(&Leader::take_quiesced, this),
             .on_holdings = std::bind_front(&Leader::take_holdings, this),
             .on_chunk = [this](const HostId&, const Chunk& chunk) { env_keys_.on_chunk(chunk); },
             .on_module_report = std::bind_front(&Leader::take_module_report, this),
             .on_module_link = std::bind_front(&ModuleCourier::serve, &modules_.courier()),
             .on_transfers = std::bind_front(&TransferTally::hear, &transfers_),
             .on_let_go = std::bind_front(&Leader::pass_on, this),
             .on_reach = std::bind_front(&GatewayReconciler::on_reach, &gateways_),
             .on_unreached = std::bind_front(&Leader::take_unreached, this),
             .on_env_keys = std::bind_front(&EnvKeyKeeper::on_message, &env_keys_),
             .on_vouch_wanted =
                 [this](const GatewayId& from) { voucher_.on_question(from, is_confirmed()); }});
  for (const Store::Item& item : mirror.under(keys::kHosts)) {
    follow_node(Role::kHost, item.key.substr(keys::kHosts.size()));
  }
  for (const Store::Item& item : mirror.under(keys::kGateways)) {
    follow_node(Role::kGateway, item.key.substr(keys::kGateways.size()));
  }
}

Leader::~Leader() { detector_.end_term(); }

bool Leader::is_confirmed() const {
  return context_.loop.now() - chain_.led_at() < timings::kUnheardLeaderTimeout;
}

// After a pause, a request may be read before the next tick.
bool Leader::is_waking() const {
  const RealTime now = context_.loop.now();
  return now - ticked_at_ > timings::kOwnPause || now < waking_until_;
}

bool Leader::is_out_of_touch() const {
  const Duration limit = chain_.stalled() ? 0s : timings::kIsolationLimit;
  return context_.loop.now() - in_touch_at_ > limit + timings::kPulsePeriod &&
         mirror_.under(keys::kControllers).size() > 1;
}

void Leader::end() {
  archive_restorer_.fail_all({Refusal::Kind::kUnavailable,
                              "the leader changed meanwhile: see `tercet status` for the outcome"});
  deployer_.cancel_all({Refusal::Kind::kNotLeader, "the leader has changed: try again"});
  stopper_.fail_all({Refusal::Kind::kNotLeader, "the leader has changed: try again"});
  upgrader_.fail_all({Refusal::Kind::kUnavailable,
                      "the leader changed meanwhile: see `tercet status` for the outcome"});
  rebuilder_.cancel({Refusal::Kind::kNotLeader, "the leader has changed: try again"});
  chain_.fail_waiters();
  replicator_.fail_waiters();
  token_waiters_.fail_all();
  waiters_.fail_all({Refusal::Kind::kUnavailable,
                     "the leader changed meanwhile: see `tercet status` for the outcome"});
}

Outcome<> Leader::check_writable() const {
  if (!chain_.stuck()) return {};
  return refuse(
      Refusal::Kind::kUnavailable,
      "etcd does not answer or refuses{}, so nothing can be changed: guests serve on meanwhile",
      chain_.why_not());
}

void Leader::raise_format_if_due() {
  if (decides()) formats_.tick();
}

bool Leader::decides() const { return ready_ && !deposed_ && !chain_.stalled(); }

// Requires: this tick has unlisted the guests that have ended, and replaced withdrawn tokens.
bool Leader::are_routes_corrected() const {
  if (!replicator_.check_open() &&
      !(trusts_etcd_ && register_.is_whole() && successions_.missing().empty())) {
    return false;
  }
  // The directory takes its copy of that mark from the mirror.
  return !site_restorer_.is_marked() || mirror_.get(keys::kRestoringSite).value;
}

bool Leader::has_heard_everybody() const {
  return !detector_.awaits(Role::kGateway) && !detector_.awaits(Role::kHost) &&
         !detector_.awaits_reports();
}

void Leader::tick() {
  const RealTime now = context_.loop.now();
  if (now - std::exchange(ticked_at_, now) > timings::kOwnPause) {
    waking_until_ = now + timings::kWakingDoubt;
  }
  const bool cut_off =
      detector_.is_cut_off_from(Role::kGateway) || detector_.is_cut_off_from(Role::kHost);
  if (!cut_off || state_.guests().empty()) in_touch_at_ = now;
  ready_ = ready_ || (quarantine_.has_surveyed() &&
                      (now - elected_at_ >= timings::kMessageDelay || has_heard_everybody()));

  tick_register(now);
  if (decides()) {
    const bool is_open = replicator_.check_open().has_value();
    if (now >= next_census_) {
      next_census_ = now + 1s;
      stopper_.unlist_those_that_have_ended();
    }
    repairs_.review(state_.observe(health_));
    seats_.assess();
    quarantine_.tick();
    env_keys_.tick();
    formats_.tick();
    state_.directory().tick();
    kept_specs_.tick();
    kept_.tick();
    if (is_open) site_restorer_.tick(archive_restorer_.is_at_work());
    if (is_open) rebuilder_.tick();
    withdrawals_.tick();
    if (voucher_.is_awaited() && are_routes_corrected()) voucher_.vouch();
    stopper_.tick();
    if (replicator_.check_hands_over()) gateways_.tick();
    seats_.tick();
    health_.set_repairs_congested(repairs_.is_congested());
    if (is_open) deployer_.tick();
    defragmenter_.tick();
    standbys_.tick();
    modules_.tick();
    if (is_open) tick_past();
    shares_.tick();
    timing_.tick();
    sweeper_.tick();
    archivers_.tick();
    for (const std::string& key : archivers_.spent_forgettings())
      chain_.amend({{key, std::nullopt}});
    if (is_open) archive_restorer_.tick();
  } else if (chain_.stuck()) {
    deployer_.cancel_all(check_writable().error());
    stopper_.withdraw_all(check_writable().error());
    rebuilder_.cancel(check_writable().error());
  }
  if (now >= next_calendar_) {
    next_calendar_ = now + 1s;
    if (site_id(mirror_).empty()) draw_site_id(context_);
    chain_.set_calendar(agreed_calendar(context_.loop, state_, detector_));
  }
  waiters_.poll();
  token_waiters_.poll();
  upgrader_.tick();
  chain_.tick();
}

// It does not wait for the nodes to be heard, so that the claim is made by then.
void Leader::tick_register(RealTime now) {
  if (deposed_) return;
  register_.load_pages();
  format5_.tick();
  replicator_.advance();
  successions_.tick();
  if (!replicator_.is_claimed() || std::exchange(was_claimed_, true)) return;
  next_census_ = now;
  chain_.note_register_is_claimed();
}

void Leader::tick_past() {
  names_.tick();
  withdrawals_.pack();
  successions_.pack();
  past_.tick();
}

void Leader::follow_register(const std::string& key) {
  past_.follow(key);
  successions_.follow(key);
  withdrawals_.follow(key);
  names_.follow(key);
  quotas_.follow(key);
  site_restorer_.on_news();
  next_census_ = context_.loop.now();
}

void Leader::follow(const std::vector<Store::Item>& changes) {
  // Whatever was written together with the pulse is a leader's, and need not be parsed.
  std::set<Store::Revision> by_a_leader;
  for (const Store::Item& item : changes) {
    if (item.key == keys::kPulse) by_a_leader.insert(item.modified);
  }
  for (const Store::Item& item : changes) {
    damaged_.on_changed(item);
    if (by_a_leader.contains(item.modified)) continue;
    register_.follow(item);
    state_.directory().doubt(item.key);
    format5_.follow(item);
    for (const std::string* prefix : {&keys::kGuests, &keys::kSpecs}) {
      if (item.key.starts_with(*prefix)) quarantine_.on_changed(item.key.substr(prefix->size()));
    }
    if (item.key == keys::kFormat && context_.read<FormatRecord>(item).is_damaged()) {
      state_.set_format(state_.format());
    }
  }
}

// If a node's record is damaged, the last that was read stands.
void Leader::follow_node(Role role, const std::string& id) {
  if (role == Role::kGateway) {
    auto reading = context_.read<GatewayRecord>(mirror_.get(keys::kGateways + id));
    if (!reading.is_damaged()) state_.set_gateway({id}, std::move(reading).if_sound());
    gateways_.on_gateway_changed({id});
  } else if (role == Role::kHost) {
    auto reading = context_.read<HostRecord>(mirror_.get(keys::kHosts + id));
    const auto known = state_.hosts().find({id});
    const std::optional<HostRecord> record = reading.is_damaged() && known != state_.hosts().end()
                                                 ? known->second
                                                 : std::move(reading).if_sound();
    if (!record || known == state_.hosts().end() ||
        known->second.incarnation != record->incarnation) {
      health_.clear({id});
    }
    state_.set_host({id}, record, health_.is_up({id}));
    if (health_.has_hung_disk({id})) seats_.review_later(state_.fleet().guests_on(HostId{id}));
  }
}

const Guest* Leader::find_owned(const Hello& by, GuestId id) const {
  const Guest* guest = state_.find(id);
  return guest && guest->assignment().gateway_incarnation == by.incarnation ? guest : nullptr;
}

void Leader::take_reports(const Hello& from, const Reports& reports, RealTime made_at) {
  std::vector<GuestId> reported;
  for (const GuestReport& report : reports.guests) {
    if (find_owned(from, report.guest) && state_.take(report, made_at))
      reported.push_back(report.guest);
  }
  if (!decides()) return seats_.review_later(reported);
  for (const GuestId id : reported) gateways_.review(*state_.find(id));
  seats_.review(reported);
  for (const GuestId id : reported) upgrader_.review(id);
  for (const GuestId id : reported) state_.forget_saved_tokens(id);
  waiters_.poll();
  token_waiters_.poll();
}

void Leader::take_quiesced(const Hello& from, const Quiesce& quiesced) {
  const Guest* guest = find_owned(from, quiesced.guest);
  if (guest && guest->assignment().epoch == quiesced.epoch) gateways_.on_quiesced(*guest);
}

void Leader::take_unreached(const GatewayId& from, const UnreachedHosts& unreached) {
  if (decides()) gateways_.on_unreached(from, unreached.hosts);
}

void Leader::pass_on(const cluster::LetGo& let_go) {
  const Guest* guest = state_.find(let_go.guest);
  if (!guest || guest->assignment().epoch != let_go.epoch) return;
  if (!guest->assignment().takeover.awaits_last_gateway) return;
  detector_.send(Role::kGateway, guest->assignment().gateway.value, let_go);
}

// A leader that may have been deposed must not have a copy deleted: another may have given it a
// use.
void Leader::take_module_report(const HostId& from, const ModuleReport& report) {
  if (report.state != ModuleReport::State::kUnused || is_confirmed())
    modules_.courier().on_report(from, report);
}

void Leader::take_holdings(const HostId& from, const Holdings& holdings) {
  rebuilder_.on_holdings(from, holdings);
  kept_specs_.on_holdings(from, holdings);
}

// Hosts first: a gateway that is told of a learner calls it at once.
void Leader::tell_followers(const std::vector<Store::Write>& writes, Store::Revision revision) {
  detector_.note_commit(revision, chain_.led_at());
  env_keys_.on_commit(writes);
  const archive::RegisterMark before = register_.mark();
  register_.on_commit(writes, revision);
  if (register_.mark() != before) replicator_.advance();
  state_.directory().on_commit(writes);
  const bool has_directory = state_.directory().is_whole();
  std::map<HostId, News> for_hosts;
  std::map<GatewayId, News> for_owners;
  std::optional<News> for_gateways;
  for (const auto& [key, value] : writes) {
    News* news = nullptr;
    if (const auto host = keys::host_of_replica_config(key)) {
      news = &for_hosts.try_emplace(*host, News{revision}).first->second;
    } else if (const auto owner = keys::gateway_of_owned(key); owner && value) {
      news = &for_owners.try_emplace(*owner, News{revision}).first->second;
    } else if (key.starts_with(has_directory ? keys::kDirectory : keys::kRoutes)) {
      news = for_gateways ? &*for_gateways : &for_gateways.emplace(News{revision});
    }
    if (news && value) news->records.push_back({key, value, revision});
  }
  for (const auto& [id, news] : for_hosts) detector_.tell(Role::kHost, {id.value}, news);
  // A gateway's heartbeats do not say how far it has followed these.
  for (const auto& [id, news] : for_owners) detector_.send(Role::kGateway, id.value, news);
  if (!for_gateways) return;
  routes_revision_ = revision;
  tell_gateways(*for_gateways);
}

// In format 5, every gateway follows every record. But only its owner needs one in a hurry, unless
// it has new settings or a new gateway.
void Leader::tell_gateways(const News& news) {
  News for_all{news.revision};
  std::map<GatewayId, News> for_owners;
  for (const Store::Item& item : news.records) {
    const Guest* guest = item.key.starts_with(keys::kGuests)
                             ? state_.find(item.key.substr(keys::kGuests.size()))
                             : nullptr;
    const bool has_same_route =
        guest && guest->report &&
        std::ranges::count(news.records, keys::kSpecs + guest->name(), &Store::Item::key) == 0;
    News& list =
        has_same_route
            ? for_owners.try_emplace(guest->assignment().gateway, News{news.revision}).first->second
            : for_all;
    list.records.push_back(item);
  }
  std::vector<std::string> gateways;
  for (const auto& [id, record] : state_.gateways()) gateways.push_back(id.value);
  detector_.tell(Role::kGateway, gateways, for_all);
  for (const auto& [id, own] : for_owners) detector_.tell(Role::kGateway, {id.value}, own);
}

}  // namespace tercet::controller
