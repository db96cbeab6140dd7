#include "cluster/membership/gateway_agent.h"

#include <algorithm>
#include <set>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "cluster/records/register_records.h"
#include "common/model/secret.h"
#include "common/model/shard_choice.h"

namespace tercet::cluster {
namespace {

constexpr Duration kReportPeriod = 1s;
// However many guests have a seat that lags, a gateway sends the controller this few marks.
constexpr Duration kBetweenMarks = 2ms;
constexpr Duration kLeaveLimit = 3s;
// A move needs etcd and a controller, and a running guest must need neither. The requests that are
// held back for a move would be refused after 2 s, so the move is given up before that.
constexpr Duration kMoveLimit = 1500ms;
// Longer than a guest takes to drain, and shorter than hosts wait before they refuse its last
// epoch.
constexpr Duration kLetGoLimit = 800ms;

bool is_a_secret_in_hex(std::string_view text) {
  return text.size() == 2 * sizeof(Secret) &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

GatewayAgent::GatewayAgent(Context context, GatewayRecord self, Handler handler)
    : context_(std::move(context)),
      id_{self.id},
      handler_(std::move(handler)),
      env_keys_(context_.loop, [this](const EnvKeys& keys) { uplink_.send(keys); }),
      directory_(context_, id_,
                 [this](const std::vector<Store::Item>& changes) { follow(changes); }),
      uplink_(context_, Uplink::identify(context_, Role::kGateway, keys::kGateways, self),
              directory_,
              {.on_accept =
                   [this] {
                     report_filter_.forget();
                     report_all();
                     ask_for_vouch();
                   },
               .on_quiesce = [this](const Quiesce& order) { quiesce(order); },
               .on_let_go = [this](const LetGo& let_go) { hear(let_go); },
               .on_reach = [this](const PingHosts& question) { hear(question); },
               .on_env_keys =
                   [this](const EnvKeys& keys) {
                     if (const auto readable = env_keys_.on_message(keys); !readable.empty())
                       follow(readable);
                   },
               .on_vouch =
                   [this](const Vouch& vouch) {
                     if (hear_vouch_) hear_vouch_(vouch.from);
                   }}),
      report_timer_(context_.loop.make_timer([this] { report_all(); })),
      marks_timer_(context_.loop.make_timer([this] { send_marks(); })),
      leave_timer_(context_.loop.make_timer([this] {
        if (on_left_) std::exchange(on_left_, {})();
      })) {}

// A host's death changes many reports at once. In one message they make one transaction.
void GatewayAgent::report(const GuestReport& report) {
  report_filter_.forget(report.guest);
  unsent_.push_back(report);
  if (unsent_.size() > 1) return;
  context_.loop.defer(lifetime_.guard([this] { send(std::exchange(unsent_, {})); }));
}

void GatewayAgent::send(std::vector<GuestReport> reports) {
  uplink_.send(Reports{std::move(reports), context_.loop.now().time_since_epoch()});
}

void GatewayAgent::tell_saved(GuestId guest, const SavedMark& saved) {
  if (marks_.guests.empty()) {
    marks_timer_->set(std::max(context_.loop.now(), marks_sent_at_ + kBetweenMarks));
  }
  marks_.guests.push_back({guest, saved});
}

void GatewayAgent::tell_unreached(std::vector<HostId> hosts) {
  uplink_.send(UnreachedHosts{std::move(hosts)});
}

void GatewayAgent::send_marks() {
  marks_sent_at_ = context_.loop.now();
  uplink_.send_to_all(std::exchange(marks_, {}));
}

void GatewayAgent::report_all() {
  report_timer_->set(context_.loop.now() + kReportPeriod);
  unsent_ = {};
  send(report_filter_.keep_news(handler_.reports()));
  for (const auto& [guest, owned] : owned_) {
    if (owned.phase == Phase::kDrained) uplink_.send(Quiesce{guest, owned.assignment.epoch});
  }
}

// A leader of the last release would close the link. It has no register to check etcd by, so its
// election is all the word that it can give.
void GatewayAgent::ask_for_vouch() {
  if (!hear_vouch_ || !uplink_.accepted()) return;
  const std::optional<FormatRange> formats = uplink_.formats_of_leader();
  if (!formats) return;
  if (format_rules::has_register(Format{formats->newest})) return uplink_.send(Vouch{});
  hear_vouch_(uplink_.latest_term());
}

bool GatewayAgent::are_all_listed() const {
  return directory_.has(keys::kAllListed) && !directory_.has(keys::kRestoringSite) &&
         unreadable_.empty();
}

GatewayAgent::Route GatewayAgent::find(std::string_view name) const {
  const auto found = guests_.find(name);
  return found == guests_.end() ? Route{} : route_of(found->second);
}

const GuestSpec* GatewayAgent::find_callee(std::string_view name) const {
  auto found = guests_.find(name);
  if (found == guests_.end()) found = find_shard_of(guests_, name, std::mem_fn(&GuestRecord::spec));
  return found == guests_.end() ? nullptr : &found->second.spec;
}

GatewayAgent::Route GatewayAgent::find(GuestId guest) const {
  const auto found = by_id_.find(guest);
  return found == by_id_.end() ? Route{} : route_of(*found->second);
}

GatewayAgent::Route GatewayAgent::route_of(const GuestRecord& guest) const {
  Route route{.spec = &guest.spec,
              .local = owned_.contains(guest.spec.id),
              .epoch = guest.assignment.epoch,
              .version = guest.assignment.version};
  // A damaged one would make true repeats look like strangers'.
  if (is_a_secret_in_hex(guest.key_seed)) route.key_seed = guest.key_seed;
  const auto relay = relays_.find(guest.assignment.gateway);
  if (guest.assignment.gateway != id_ && relay != relays_.end()) route.owner_relay = relay->second;
  return route;
}

void GatewayAgent::follow(const std::vector<Store::Item>& changes) {
  std::vector<std::string> rerouted;
  std::set<std::string> followed;
  for (const Store::Item& item : changes) {
    if (item.key.starts_with(keys::kGuests) || item.key.starts_with(keys::kSpecs)) {
      std::string name = keys::last_part_of(item.key);
      if (followed.insert(name).second) follow_guest(rerouted.emplace_back(std::move(name)));
    } else if (item.key.starts_with(keys::kGateways)) {
      auto reading = context_.read<GatewayRecord>(item);
      if (reading.is_damaged()) continue;  // Its relay is probably where it was.
      const auto gateway = std::move(reading).if_sound();
      const GatewayId id{item.key.substr(keys::kGateways.size())};
      relays_.erase(id);
      if (gateway) relays_.emplace(id, gateway->relay);
    } else if (item.key == keys::kDeadline && handler_.set_cluster_timing) {
      const auto record =
          context_.read<DeadlineRecord>(item).if_sound();  // Or the last one stands.
      if (record) handler_.set_cluster_timing(record->deadline, record->bystanders);
    }
  }
  if (handler_.on_routes) handler_.on_routes(rerouted);
  finish_leaving();
}

void GatewayAgent::follow_guest(const std::string& name) {
  std::optional<Reading<GuestRecord>> reading = directory_.read_guest(name, uplink_.incarnation());
  unreadable_.erase(name);
  if (!reading || reading->is_damaged()) {
    // The guest goes on as it was.
    if (!guests_.contains(name)) unreadable_.insert(name);
    if (!reading) return;
    return context_.log(
        fmt::format("{}: its record in etcd is ignored: {}", name, reading->damage()));
  }
  std::optional<GuestRecord> record = std::move(*reading).if_sound();
  if (record && !drop_unsound_extras(record->assignment).empty()) {
    context_.log(fmt::format("{}: its learner or standby makes no sense, and is ignored", name));
  }
  if (!record) env_keys_.stop_asking(keys::kGuests + name);
  const bool has_env = record && env_keys_.decrypt(record->spec, keys::kGuests + name);
  if (const auto owned = record ? owned_.find(record->spec.id) : owned_.end();
      !has_env && owned != owned_.end() &&
      owned->second.assignment.epoch == record->assignment.epoch) {
    return;  // An epoch that has been let go cannot be taken up again.
  }
  if (record && postpones(*record)) return;
  postponed_.erase(name);
  const bool ours = has_env && record->assignment.gateway == id_ &&
                    record->assignment.gateway_incarnation == uplink_.incarnation();
  if (const auto old = guests_.extract(name)) {
    const GuestId guest = old.mapped().spec.id;
    by_id_.erase(guest);
    if (!record || record->spec.id != guest) {
      let_go_.erase(guest);
      env_keys_.forget(guest);
    }
    note_former_gateway(old.mapped(), record && record->spec.id == guest ? &*record : nullptr);
    if (!(ours && record->spec.id == guest) && owned_.erase(guest)) handler_.release(guest);
  }
  if (!record) return;
  const GuestRecord& guest = guests_[name] = std::move(*record);
  by_id_[guest.spec.id] = &guest;
  if (!ours) return;

  Owned& owned = owned_[guest.spec.id];
  if (owned.assignment == guest.assignment) return;
  if (owned.assignment.epoch != guest.assignment.epoch) owned.phase = Phase::kServing;
  owned.assignment = guest.assignment;
  handler_.assign(guest.spec, guest.assignment);
  if (on_left_) quiesce({guest.spec.id, guest.assignment.epoch});
}

bool GatewayAgent::postpones(const GuestRecord& record) {
  const Assignment& next = record.assignment;
  const GuestId guest = record.spec.id;
  const auto known = by_id_.find(guest);
  if (!next.takeover.awaits_last_gateway || known == by_id_.end() ||
      known->second->assignment.epoch >= next.epoch) {
    return false;
  }
  const auto owned = owned_.find(guest);
  const bool was_ours = owned != owned_.end();
  const bool is_ours = next.gateway == id_ && next.gateway_incarnation == uplink_.incarnation();
  const auto heard = let_go_.find(guest);
  const bool may_wait = was_ours
                            ? owned->second.phase != Phase::kDrained
                            : is_ours && (heard == let_go_.end() || heard->second != next.epoch);
  const std::string& name = record.spec.name;
  Postponed& postponed = postponed_[name];
  if (!may_wait || postponed.is_over) {
    if (!is_ours && (was_ours || postponed.timer)) uplink_.send(LetGo{guest, next.epoch});
    return false;
  }
  postponed.epoch = next.epoch;
  if (postponed.timer) return true;
  postponed.timer = context_.loop.make_timer([this, name] { end_postponement(name); });
  postponed.timer->set(context_.loop.now() + kLetGoLimit);
  if (was_ours) {
    quiesce({guest, owned->second.assignment.epoch});
    owned->second.move_timer.reset();
  }
  return true;
}

void GatewayAgent::end_postponement(const std::string& name) {
  const std::vector<std::string> names{name};
  postponed_.at(name).is_over = true;
  follow_guest(names[0]);
  if (handler_.on_routes) handler_.on_routes(names);
  finish_leaving();
}

void GatewayAgent::hear(const LetGo& let_go) {
  const auto known = by_id_.find(let_go.guest);
  if (known == by_id_.end()) return;
  let_go_[let_go.guest] = let_go.epoch;
  const auto postponed = postponed_.find(known->second->spec.name);
  if (postponed != postponed_.end() && postponed->second.epoch == let_go.epoch) {
    end_postponement(postponed->first);
  }
}

void GatewayAgent::hear(const PingHosts& question) {
  if (handler_.reaches && handler_.reaches(question.hosts)) uplink_.send(question);
}

void GatewayAgent::note_former_gateway(const GuestRecord& before, const GuestRecord* now) {
  const GatewayId& gateway = before.assignment.gateway;
  if (!now) former_gateways_.erase(before.spec.id);
  if (!now || gateway == now->assignment.gateway || gateway == id_) return;
  add_former_gateway(former_gateways_[before.spec.id], gateway);
}

std::vector<Address> GatewayAgent::former_relays(GuestId guest) const {
  const auto record = by_id_.find(guest);
  if (record == by_id_.end()) return {};
  const std::vector<GatewayId>& listed = record->second->assignment.takeover.former_gateways;
  std::set<GatewayId> former(listed.begin(), listed.end());
  // A rebuilt etcd has lost them.
  if (const auto seen = former_gateways_.find(guest); seen != former_gateways_.end())
    former.insert(seen->second.begin(), seen->second.end());
  former.erase(id_);
  std::vector<Address> relays;
  for (const GatewayId& gateway : former) {
    const auto relay = relays_.find(gateway);
    if (relay != relays_.end() && !relay->second.empty()) relays.push_back(relay->second);
  }
  return relays;
}

void GatewayAgent::quiesce(const Quiesce& order) {
  const auto advance = [this, order](Phase from, Phase to) {
    const auto found = owned_.find(order.guest);
    if (found == owned_.end()) return false;
    Owned& owned = found->second;
    if (owned.assignment.epoch != order.epoch || owned.phase != from) return false;
    owned.phase = to;
    return true;
  };
  if (!advance(Phase::kServing, Phase::kDraining)) return;
  std::unique_ptr<Timer>& timer = owned_.at(order.guest).move_timer;
  timer = context_.loop.make_timer([this, guest = order.guest] { resume(guest); });
  timer->set(context_.loop.now() + kMoveLimit);
  handler_.quiesce(order.guest, lifetime_.guard([this, order, advance] {
    if (!advance(Phase::kDraining, Phase::kDrained)) return;
    const std::string& name = by_id_.at(order.guest)->spec.name;
    if (postponed_.contains(name)) return end_postponement(name);
    uplink_.send(order);
    finish_leaving();
  }));
}

void GatewayAgent::resume(GuestId guest) {
  if (is_leaving_ || std::exchange(owned_.at(guest).phase, Phase::kServing) == Phase::kServing)
    return;
  context_.log(
      fmt::format("{}: serving on, since its move did not come", by_id_.at(guest)->spec.name));
  handler_.resume(guest);
}

void GatewayAgent::leave(Task done) {
  on_left_ = std::move(done);
  is_leaving_ = true;
  leave_timer_->set(context_.loop.now() + kLeaveLimit);
  uplink_.announce_leaving(true);
  for (const auto& [guest, owned] : owned_) quiesce({guest, owned.assignment.epoch});
  finish_leaving();
}

// Once all are drained nothing is lost by going: the closed link tells the controller the rest.
void GatewayAgent::finish_leaving() {
  const auto drained = [](const auto& entry) { return entry.second.phase == Phase::kDrained; };
  if (on_left_ && std::ranges::all_of(owned_, drained)) leave_timer_->set(context_.loop.now());
}

}  // namespace tercet::cluster
