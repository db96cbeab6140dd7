#include "controller/commands/upgrader.h"

#include "cluster/records/env_encryption.h"
#include "common/base/format_rules.h"
#include "common/base/hash.h"
#include "common/model/seat_change.h"
#include "common/spec/slips.h"
#include "controller/commands/hold_change.h"
#include "controller/commands/spec_check.h"
#include "controller/placement/room.h"
#include "controller/placement/spare_room.h"
#include "controller/policy/footprint.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"
#include "controller/state/spec_size.h"

namespace tercet::controller {
namespace {

using cluster::GuestRecord;
using Kind = Refusal::Kind;

constexpr ptrdiff_t kMaxCallersOfGuest = 4;
constexpr size_t kMaxRetiredModules = 64;
constexpr size_t kNoncesKept = 16;
// To store the module, once two seats have. It could be the only one to outlive the upgrade.
constexpr Duration kPatienceForLastSeat = 2s;

void retire(GuestSpec& spec, const std::string& module, uint64_t by_upgrade) {
  std::erase_if(spec.retired, [&](const RetiredModule& old) { return old.module == module; });
  spec.retired.push_back({module, by_upgrade});
}

uint64_t nonce_of(const UpgradeOrder& order) { return checksum(order.id); }

bool has_taken_over(const UpgradeOrder& order, const GuestRecord& record) {
  return std::ranges::count(record.upgrade_nonces, nonce_of(order)) != 0;
}

// KeptSpecs mends that, unless etcd was lost before any seat had heard how the upgrade ended.
bool is_behind(const Guest& guest) {
  const GuestSpec& spec = guest.record.spec;
  if (!guest.report || spec.upgrade) return false;
  const UpgradeOutcome& last = guest.report->upgrade;
  if (last.failure.empty()) return last.number > spec.revision;
  // The last was undone, but one before it that etcd does not know of may have taken over.
  return last.number > std::max(last_ended_upgrade(spec), guest.record.upgraded.number) + 1;
}

tl::unexpected<Refusal> was_stopped(const UpgradeOrder& order) {
  return refuse(Kind::kNotFound, "{} was stopped meanwhile", order.from.name);
}

}  // namespace

void Upgrader::start(UpgradeOrder order, Done<GuestStatus> done) {
  const auto is_rival = [&](const Caller& other) { return other.order.from.id == order.from.id; };
  if (std::ranges::count_if(callers_, is_rival) >= kMaxCallersOfGuest) {
    return done(refuse(Kind::kNotYet, "{} is being upgraded already", order.from.name));
  }
  if (const Outcome<> room = archivers_.check_room(order.from, order.wasm.size()); !room)
    return done(tl::unexpected(room.error()));
  const SharedBytes wasm(std::move(order.wasm));
  const Place caller = callers_.emplace(callers_.end());
  caller->order = std::move(order);
  caller->done = std::move(done);
  caller->deadline = context_.loop.now() + timings::kUpgradeLimit;
  if (wasm.empty()) {
    caller->held_until = context_.loop.now() + timings::kRepairPatience;
    return place_unless_behind(caller);
  }
  // A module is stored only for an order that could be placed.
  if (!check(caller->order)) return place_order(caller);

  modules_.put(caller->order.from.tenant, wasm, caller->lifetime,
               [this, caller](const Outcome<std::string>& hash) {
                 if (!hash) return finish(caller, tl::unexpected(hash.error()));
                 caller->order.upgrade.to.module = *hash;
                 deliver_module(caller);
               });
}

std::vector<uint64_t> Upgrader::past_orders(GuestId id) const {
  const Guest* guest = state_.find(id);
  if (!guest) return {};
  std::vector<uint64_t> nonces = guest->record.upgrade_nonces;
  nonces.push_back(checksum(guest->record.upgrade_id));
  return nonces;
}

void Upgrader::deliver_module(Place caller) {
  const Guest* guest = state_.find(caller->order.from.id);
  if (!guest) return place_order(caller);
  const std::vector<HostId> seats = guest->assignment().seat_hosts();
  modules_.courier().deliver({{caller->order.upgrade.to.module},
                              seats,
                              seats.size() - tolerated_losses(seats.size()),
                              kPatienceForLastSeat},
                             caller->lifetime, [this, caller](const Outcome<>& delivered) {
                               delivered ? place_order(caller)
                                         : finish(caller, tl::unexpected(delivered.error()));
                             });
}

// Hosts may notice a restored etcd later than the gateway does. Once their settings are back,
// check() tells the caller to try again, and the order is then built on those.
void Upgrader::place_unless_behind(Place caller) {
  const Guest* guest = state_.find(caller->order.from.id);
  if (!guest || !is_behind(*guest)) {
    caller->held_until.reset();
    return place_order(caller);
  }
  if (context_.loop.now() < *caller->held_until) return;
  finish(caller, refuse(Kind::kUndone,
                        "{} runs a later revision than etcd knows, so this would bring back old "
                        "code: name its module, and every setting that has been changed",
                        guest->name()));
}

Outcome<GuestRecord> Upgrader::check(const UpgradeOrder& order) const {
  const Guest* guest = state_.find(order.from.id);
  if (!guest) return was_stopped(order);
  TERCET_TRY(check_slips(*guest));
  GuestRecord record = guest->record;
  GuestSpec& spec = record.spec;
  if (spec.upgrade || spec.revision != order.from.revision || order.id == record.upgrade_id) {
    return refuse(Kind::kNotYet, "another upgrade of {} came first: try again", spec.name);
  }
  // Without the key, the new variables would reach etcd unencrypted.
  if (cluster::lacks_env_key(spec) && !order.upgrade.to.env.empty()) {
    return refuse(Kind::kNotYet,
                  "the leader has yet to be given the key of the environment of {}: try again",
                  spec.name);
  }
  // The order would bring the token back that it was made under.
  if (spec.caller_token_hash != order.from.caller_token_hash) {
    return refuse(Kind::kNotYet, "the callers' token of {} has just changed: try again", spec.name);
  }
  if (spec.retired.size() >= kMaxRetiredModules) {
    return refuse(Kind::kNotYet, "{} has had too many modules of late: try again", spec.name);
  }
  spec.upgrade = order.upgrade;
  // A copy of etcd may be older than the guest's log.
  const uint64_t reported = guest->report ? guest->report->upgrade.number : 0;
  spec.upgrade->to.number =
      std::max({record.upgraded.number, last_ended_upgrade(spec), reported}) + 1;
  spec.upgrade->to.format = std::max(
      {state_.format(), spec.format, guest->report ? guest->report->format : kOldestFormat});
  if (order.least_format > spec.upgrade->to.format) {
    return refuse(Kind::kUndone,
                  "the {} needs a later format than this cluster's {}: the operator must first "
                  "finish moving it to the new release",
                  order.upgrade.to.calls.value.feed.value.empty() ? "module" : "feed",
                  number_of(spec.upgrade->to.format));
  }
  // Format 5 would run two programs at once, and no SDK tells it of their locks any more.
  if (!format_rules::awaits_rest(spec.upgrade->to.format))
    spec.upgrade->to.calls.value.overlap = false;
  spec.upgrade->nonce = nonce_of(order);
  if (!spec.first_revision) spec.first_revision = revision_of(spec);
  record.upgrade_id = order.id;
  // A fork that could make no calls had no review. Its original may have been allowed some later.
  if (spec.archive.value.restored_as == RestoredAs::kFork && spec.allowed_calls.empty() &&
      !order.upgrade.to.allowed_calls.empty()) {
    begin_doubt_of_keys(spec);
  }

  GuestSpec next = revised(spec, spec.upgrade->to);
  next.upgrade.reset();
  next.first_revision.reset();
  next.retired.clear();
  const Result<> valid = check_spec(next).and_then([&] { return check_size_of_spec(spec); });
  if (!valid) {
    return refuse(Kind::kInvalid, "{}", valid.error().message);
  }
  if (!next.secrets.value.empty() && spec.env_key.value.empty()) {
    if (!spec.env_key_hash.value.empty())
      return refuse(Kind::kNotYet, "the controller has yet to get the key of {}: try again",
                    spec.name);
    return refuse(Kind::kConflict,
                  "{} was deployed before settings were encrypted, so etcd would hold its "
                  "secrets and certificates in the clear: give them to `tercet restore`, after "
                  "`tercet stop --backup`",
                  spec.name);
  }
  const bool by_tenant = !order.by.tenant.empty();
  if (by_tenant) TERCET_TRY(quotas_.check(spec));
  TERCET_TRY(check_room(*guest, spec, by_tenant));
  return record;
}

// Each upgrade is a slip, which no rung prevents. So beyond its budget a guest is upgraded only as
// fast as slips are paid off. To refuse altogether would keep a tenant from mending what makes its
// guest slip.
Outcome<> Upgrader::check_slips(const Guest& guest) const {
  const RealTime now = context_.loop.now();
  const Timing& timing = guest.record.spec.timing;
  const auto last = slip_paid_at_.find(guest.id());
  if (last == slip_paid_at_.end() || last->second <= now || !guest.ladder ||
      slips_left(timing, guest.ladder->paid_at - now) > 0) {
    return {};
  }
  return refuse(Kind::kForbidden,
                "{} has spent its budget of slips, and each upgrade takes one: wait {} s",
                guest.name(), std::chrono::ceil<std::chrono::seconds>(last->second - now).count());
}

Outcome<> Upgrader::check_room(const Guest& guest, const GuestSpec& next, bool by_tenant) const {
  const placement::Demand now = start_of(guest.record.spec, guest.record.keys_went_to_disk).demand;
  const placement::Demand then = start_of(next, guest.record.keys_went_to_disk).demand;
  const placement::Demand more{then.memory_mib - now.memory_mib, then.mips - now.mips,
                               then.disk_mib - now.disk_mib};
  for (const placement::Place place : state_.fleet().footprint(guest.id()).places()) {
    const placement::Fleet::Host& host = state_.fleet().host(place);
    if (!host.capacity) continue;
    if (!host.has_disk(more)) {
      return refuse(Kind::kNoRoom,
                    "{} has no room for {} more MiB of disk: ask for less, or drain that host",
                    host.id, more.disk_mib);
    }
    const bool lacks_memory = more.memory_mib > 0 && !host.has_memory(more);
    if (lacks_memory || (more.mips > 0 && !host.has_mips(more))) {
      return refuse(Kind::kNoRoom,
                    "{} has no room for {} more {}: ask for less, or drain that host", host.id,
                    lacks_memory ? more.memory_mib : more.mips, lacks_memory ? "MiB" : "mips");
    }
  }
  const auto lack_of_hosts = [this](tl::unexpected<Refusal> refusal) {
    if (!detector_.may_yet_hear_any(Role::kHost)) return refusal;
    return refuse(Kind::kNotYet, "a host that may have room is silent just now: try again");
  };
  placement::Footprint larger = state_.fleet().footprint(guest.id());
  larger.demand = start_of(next).demand;
  larger.growth = growth_of(next, guest.record.keys_went_to_disk);
  const GuestSpec upgraded = revised(next, next.upgrade->to);
  const bool grows = more.memory_mib > 0 || more.disk_mib > 0 ||
                     (upgraded.asks_for_four_replicas.value && !next.asks_for_four_replicas.value);
  if (grows && must_have_room_for_four(state_.fleet(), upgraded, by_tenant) && !larger.learner &&
      lacks_room_for_standby(state_.fleet(), guest.id(), larger)) {
    return lack_of_hosts(no_room_for_standby());
  }
  if (!by_tenant || (more.memory_mib == 0 && more.mips == 0 && more.disk_mib == 0)) return {};
  if (takes_spare_room(state_.fleet(), guest.id(), std::move(larger)))
    return lack_of_hosts(room_is_spare());
  return {};
}

void Upgrader::place_order(Place caller) {
  const Guest* guest = state_.find(caller->order.from.id);
  const bool is_known = guest && (guest->record.upgrade_id == caller->order.id ||
                                  has_taken_over(caller->order, guest->record));
  if (!is_known) {
    const Outcome<GuestRecord> record = check(caller->order);
    if (!record) return finish(caller, tl::unexpected(record.error()));
    context_.log(
        fmt::format("{}: upgrade {} is ordered", guest->name(), record->spec.upgrade->to.number));
    state_.revise(*record, record->assignment);
    slip_paid_at_[guest->id()] = context_.loop.now() + record->spec.timing.slip_refill;
    const Revision& to = record->spec.upgrade->to;
    actions_.note(caller->order.by, {"upgrade", guest->name(), guest->tenant(),
                                     fmt::format("revision {}, module {}", to.number, to.module)});
  }
  const GuestRecord& record = guest->record;
  caller->number = record.spec.upgrade ? record.spec.upgrade->to.number : record.upgraded.number;
  answer_if_ended(caller);
}

void Upgrader::review(GuestId id) {
  const Guest& guest = *state_.find(id);
  if (!guest.report) return;
  const GuestSpec& spec = guest.record.spec;
  const UpgradeOutcome outcome = guest.report->upgrade;
  if (spec.upgrade && outcome.number >= spec.upgrade->to.number) return conclude(guest, outcome);

  const auto is_spent = [settled = guest.report->settled_upgrade](const RetiredModule& retired) {
    return retired.by_upgrade <= settled;
  };
  // That one only keeps count: see note_ended_upgrade().
  const auto is_to_go = [&](const RetiredModule& retired) {
    const bool counts = retired.module == spec.module && retired.by_upgrade > spec.revision;
    return is_spent(retired) && !counts;
  };
  if (std::ranges::none_of(spec.retired, is_to_go)) return;
  GuestRecord record = guest.record;
  std::erase_if(record.spec.retired, is_to_go);
  state_.revise(record, record.assignment);
}

void Upgrader::conclude(const Guest& guest, const UpgradeOutcome& outcome) {
  GuestRecord record = guest.record;
  const Upgrade order = *std::exchange(record.spec.upgrade, std::nullopt);
  const Revision& tried = order.to;
  record.upgraded = outcome;
  if (!outcome.is_of(order)) {
    record.upgraded.failure = "etcd was behind the guest: try again";
    record.upgrade_id.clear();  // The order never ran, and may be given again.
  }
  const bool stands = record.upgraded.failure.empty();
  retire(record.spec, stands ? record.spec.module : tried.module, outcome.number);
  if (stands) record.spec = upgraded(record.spec, tried, guest.report->upgraded_at.value);
  std::vector<uint64_t>& nonces = record.upgrade_nonces;
  if (stands) nonces.push_back(order.nonce);
  if (nonces.size() > kNoncesKept) nonces.erase(nonces.begin());
  context_.log(fmt::format("{}: upgrade {} {}", guest.name(), tried.number,
                           stands ? "has taken over" : "is undone"));

  // To a gateway a halt is final, so the guest that follows one needs a new epoch.
  Assignment assignment = record.assignment;
  const bool had_halted = has_halted(guest.report->lifecycle) || !guest.report->halt_reason.empty();
  if (stands && had_halted && state_.gateways().contains(assignment.gateway)) {
    assignment = state_.handed_to(assignment.gateway, assignment);
  }
  state_.revise(std::move(record), std::move(assignment));
  tick();
}

void Upgrader::tick() {
  std::erase_if(slip_paid_at_,
                [&](const auto& item) { return item.second <= context_.loop.now(); });
  for (auto next = callers_.begin(); next != callers_.end();) {
    const Place caller = next++;
    if (context_.loop.now() >= caller->deadline) {
      finish(caller,
             refuse(Kind::kUnavailable, "the upgrade of {} has not ended yet: see `tercet status`",
                    caller->order.from.name));
    } else if (caller->held_until) {
      place_unless_behind(caller);
    } else if (caller->number) {
      answer_if_ended(caller);
    }
  }
}

void Upgrader::answer_if_ended(Place caller) {
  const Guest* guest = state_.find(caller->order.from.id);
  if (!guest) return finish_once_committed(caller, was_stopped(caller->order));
  const UpgradeOutcome& ended = guest->record.upgraded;
  if (!has_taken_over(caller->order, guest->record)) {
    if (guest->record.upgrade_id.empty()) {
      return finish_once_committed(
          caller, refuse(Kind::kNotYet, "etcd was behind {}: try again", guest->name()));
    }
    if (ended.number < *caller->number) return;
    return finish_once_committed(
        caller, refuse(Kind::kUndone, "{} was not upgraded, and is as it was: {}", guest->name(),
                       ended.failure));
  }
  // If the guest was held, a new epoch has yet to begin.
  if (!guest->report || guest->is(GuestState::kRecovering)) return;
  finish_once_committed(caller, reporter_.describe(*guest));
}

// Until then etcd may yet take the order and lose what followed it, a stop included.
void Upgrader::finish_once_committed(Place caller, const Outcome<GuestStatus>& outcome) {
  const Done<GuestStatus> done = std::move(caller->done);
  callers_.erase(caller);
  chain_.when_committed([done, outcome](const Outcome<>& committed) {
    committed ? done(outcome) : done(tl::unexpected(committed.error()));
  });
}

void Upgrader::finish(Place caller, Outcome<GuestStatus> outcome) {
  const Done<GuestStatus> done = std::move(caller->done);
  callers_.erase(caller);
  done(std::move(outcome));
}

void Upgrader::fail_all(const Refusal& why) {
  while (!callers_.empty()) finish(callers_.begin(), tl::unexpected(why));
}

}  // namespace tercet::controller
