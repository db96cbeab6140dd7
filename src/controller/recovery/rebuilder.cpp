#include "controller/recovery/rebuilder.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "common/base/hash.h"
#include "common/base/probe.h"
#include "common/model/shard_choice.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;
using Verdict = RebuildVerdict::Kind;

}  // namespace

Rebuilder::Rebuilder(const Context& context, const Parts& parts)
    : context_(context),
      parts_(parts),
      retriever_(parts.modules),
      are_all_listed_(parts.mirror.get(keys::kAllListed).value.has_value()) {
  if (parts.mirror.get(keys::kRebuilding).value) {
    open_until_ = context.loop.now() + timings::kRebuildOpen;
    const bool has_written = !parts.mirror.under(keys::kGuests).empty();
    if (!has_written) under_way_until_ = context.loop.now() + timings::kRebuildGap;
  }
}

// Asking the hosts.

void Rebuilder::start_round(RebuildOrder order, Done<RebuildReport> done) {
  if (round_) return done(refuse(Refusal::Kind::kNotYet, "the hosts are being asked: try again"));
  const RealTime now = context_.loop.now();
  if (!std::exchange(open_until_, now + timings::kRebuildOpen)) {
    context_.log("an operator rebuilds the cluster: hosts may join with the disks that they have");
    parts_.chain.append({{keys::kRebuilding, "{}"}});
  }
  round_ = {.order = std::move(order),
            .done = std::move(done),
            .nonce = checksum(context_.loop.random_bytes(8)),
            .deadline = now + timings::kDiskQuestionPatience};
  for (const auto& [host, record] : parts_.state.hosts()) {
    if (!parts_.health.is_up(host)) continue;
    round_->awaited.insert(host);
    parts_.detector.send(Role::kHost, host.value, WantHoldings{round_->nonce});
  }
}

void Rebuilder::on_holdings(const HostId& from, const Holdings& holdings) {
  if (!round_ || holdings.nonce != round_->nonce || !round_->awaited.erase(from)) return;
  round_->answered.insert(from);
  for (const ReplicaOnDisk& holding : holdings.replicas) {
    round_->claims[holding.config.spec.id][from] = holding;
  }
  for (const std::string& module : holdings.modules) round_->module_holders[module].push_back(from);
}

void Rebuilder::tick() {
  const RealTime now = context_.loop.now();
  has_been_open_ |= is_open();
  if (round_ && (round_->awaited.empty() || now >= round_->deadline)) {
    conclude(*std::exchange(round_, std::nullopt));
  }
  if (open_until_ && now >= *open_until_) {
    open_until_.reset();
    parts_.chain.append({{keys::kRebuilding, std::nullopt}});
  }
  if (!open_until_ && !parts_.state.guests().empty() && !is_needed()) declare_all_listed();
}

bool Rebuilder::is_needed() const {
  return !are_all_listed_ && !has_been_open_ && parts_.kept.has_unlisted_guest();
}

void Rebuilder::declare_all_listed() {
  if (!std::exchange(are_all_listed_, true)) parts_.chain.append({{keys::kAllListed, "{}"}});
}

void Rebuilder::cancel(const Refusal& why) {
  if (round_) std::exchange(round_, std::nullopt)->done(tl::unexpected(why));
}

// Deciding.

void Rebuilder::weigh(Round& round) {
  for (auto& [guest, claims] : round.claims) {
    VerifiedClaims& testimony = round.guests[guest] = weigh_claims(context_.seal_key, claims);
    const auto is_doubted = [&](const auto& item) { return round.order.lost.contains(item.first); };
    if (!testimony.is_proven && std::erase_if(claims, is_doubted) > 0 && !claims.empty()) {
      testimony = weigh_claims(context_.seal_key, claims);
    }
    for (const HostId& host : testimony.discredited) {
      context_.log(
          fmt::format("what {} says of guest {} is false: it counts as lost", host, guest));
    }
    if (!testimony.is_proven) continue;
    const GuestSpec& spec = newest_config(testimony.holdings).spec;
    proven_format_ = std::max(proven_format_, spec.format);
    if (parts_.successions.check_is_live(spec)) round.namesakes[spec.name].insert(guest);
  }
}

// No guest is written while another waits for a module. It might replace a lost seat meanwhile, and
// take a pair of hosts that the other needs.
void Rebuilder::conclude(Round round) {
  RebuildReport report{.answered = {round.answered.begin(), round.answered.end()}};
  std::map<GuestId, Revival> revivals;
  bool may_write = !round.order.dry_run;
  weigh(round);
  for (const auto& [guest, testimony] : round.guests) {
    if (parts_.state.find(guest)) continue;
    if (testimony.is_proven || round.order.forced.contains(guest))
      parts_.chain.note_guest_id(guest);
    const GuestSpec& spec = newest_config(testimony.holdings).spec;
    RebuildVerdict& verdict =
        report.guests.emplace_back(RebuildVerdict{guest, spec.name, spec.tenant});
    Result<Revival> revival = judge(round, guest);
    if (revival) drop_unbegun_upgrade(round, revival->spec);
    const Result<bool> ready = revival.and_then([&](const Revival& proven) {
      return check_fits(round, proven).and_then([&] { return has_modules(round, proven.spec); });
    });
    if (!ready) {
      verdict.reason = ready.error().message;
      continue;
    }
    may_write &= *ready;
    verdict = {guest, spec.name, spec.tenant, Verdict::kPending, revival->forced, revival->seats};
    revivals.emplace(guest, *revival);
  }
  if (may_write) {
    retriever_.forget_results();
    under_way_until_ = RealTime::min();
  } else {
    expect_another_round(report);
  }
  for (RebuildVerdict& verdict : report.guests) {
    if (!may_write || verdict.kind != Verdict::kPending) continue;
    const Result<> revived = revive(round, revivals.at(verdict.guest));
    verdict.kind = revived ? Verdict::kRebuilt : Verdict::kRefused;
    if (!revived) verdict.reason = revived.error().message;
    if (revived && revivals.at(verdict.guest).spec.caller_token_hash == kClosedToCallers)
      verdict.reason = "it is closed to all callers, until `tercet caller-token` gives it a token";
  }
  const auto is_back = [](const RebuildVerdict& guest) { return guest.kind == Verdict::kRebuilt; };
  if (may_write && std::ranges::all_of(report.guests, is_back)) declare_all_listed();
  parts_.chain.when_committed([done = std::move(round.done), report](const Outcome<>& committed) {
    done(committed.map([&] { return report; }));
  });
}

// An operator may take minutes to read a dry run. That must not hold up a cluster that serves.
void Rebuilder::expect_another_round(const RebuildReport& report) {
  const bool has_lost_all = parts_.state.guests().empty() && !report.guests.empty();
  under_way_until_ =
      context_.loop.now() + (has_lost_all ? timings::kRebuildOpen : timings::kRebuildGap);
}

Result<Revival> Rebuilder::judge(const Round& round, GuestId guest) const {
  const VerifiedClaims& testimony = round.guests.at(guest);
  std::set<HostId> lost = round.order.lost;
  lost.insert(testimony.discredited.begin(), testimony.discredited.end());
  const Evidence evidence{testimony.holdings, round.answered, lost};
  const WallTime now = context_.loop.wall_time();
  Result<Revival> proven = fail(
      "its disks do not agree on its settings, or only one has them, and no seal covers them. "
      "Start any host of it that is away, or name one that you doubt with --lost");
  if (testimony.is_proven) {
    const Result<> named = check_bears_its_name(round, newest_config(evidence.holdings).spec);
    proven = named.and_then([&] { return prove(evidence, now); });
  }
  if (proven) return proven;
  if (round.order.forced.contains(guest)) {
    return guess(evidence, now).map([&](Revival guessed) {
      parts_.successions.overrule(guessed.spec);
      return guessed;
    });
  }
  return fail(
      "{0}. `tercet rebuild --force {1}` goes on from what there is, and `tercet discard "
      "{1} --force` deletes it",
      proven.error().message, guest);
}

// With a register, only one guest of a name is live. Without one, the operator must choose.
Result<> Rebuilder::check_bears_its_name(const Round& round, const GuestSpec& spec) const {
  TERCET_TRY(parts_.successions.check_is_live(spec));
  if (round.order.forced.contains(spec.id)) return {};
  for (const GuestId rival : round.namesakes.at(spec.name)) {
    if (rival == spec.id) continue;
    if (round.order.forced.contains(rival))
      return fail("you have chosen guest {}, which has its name", rival);
    return fail("guest {} has its name too, and nothing shows which had it last", rival);
  }
  return {};
}

// Beside the guests that etcd has by now.
Result<> Rebuilder::check_fits(const Round& round, const Revival& revival) const {
  const ClusterState& state = parts_.state;
  const GuestSpec& spec = revival.spec;
  GuestRecord record{.spec = spec};
  for (const HostId& seat : revival.seats) record.assignment.seats.push_back({seat});
  TERCET_TRY(check_name("guest", spec.name));
  TERCET_TRY(check_guest(spec.name, record));
  const auto namesake = state.quarantined().find(spec.name);
  const bool is_reserved = namesake != state.quarantined().end() &&
                           namesake->second.spec.id != GuestId{} &&
                           namesake->second.spec.id != spec.id;
  if (state.find(spec.name) || is_reserved) {
    return fail("another guest has its name. To have this one instead, stop that one");
  }
  if (const Outcome<> free = parts_.successions.check_name(spec, nullptr); !free)
    return fail("{}", free.error().message);
  for (const auto& [id, other] : state.guests()) {
    if (clash_over_a_service(spec, other.record.spec))
      return fail("{} has a name of its service. To have this one instead, stop that one",
                  other.name());
    if (!spec.host_name.empty() && other.record.spec.host_name == spec.host_name &&
        !are_of_one_service(spec, other.record.spec)) {
      return fail("{} has its host name. To have this one instead, stop that one", other.name());
    }
  }
  std::map<GuestId, HostId> neighbours;
  for (const HostId& seat : revival.seats) {
    if (!round.answered.contains(seat)) continue;
    if (!state.hosts().contains(seat)) return fail("{} has just been forgotten", seat);
    const std::vector<GuestId> there = state.fleet().guests_on(seat);
    if (there.size() >= state.hosts().at(seat).slots) {
      return fail("{0} has no slot left for it. Run `tercet drain {0}`, and repeat this", seat);
    }
    for (const GuestId other : there) {
      const auto [first, is_new] = neighbours.emplace(other, seat);
      if (is_new) continue;
      TERCET_PROBE("rebuild: refused for the placement rule");
      return fail(
          "it would share both {0} and {1} with {2}. Run `tercet drain {0}`, and repeat this", seat,
          first->second, state.find(other)->name());
    }
  }
  return {};
}

Result<bool> Rebuilder::has_modules(Round& round, const GuestSpec& spec) {
  if (round.order.dry_run) return false;
  bool has_all = true;
  for (const std::string& module : modules_of(spec)) {
    const Result<bool> has = retriever_.require(module, round.module_holders[module]);
    // A retired one that no host has is one that no replica has had to load.
    const bool is_current =
        module == spec.module || (spec.upgrade && module == spec.upgrade->to.module);
    if (!has && is_current) return has;
    has_all &= has.value_or(true);
  }
  return has_all;
}

// etcd may have been lost between an order and the hosts' fetching of its module. An upgrade begins
// only when two seats have that.
void Rebuilder::drop_unbegun_upgrade(Round& round, GuestSpec& spec) {
  if (!spec.upgrade || round.order.dry_run) return;
  const Revision& next = spec.upgrade->to;
  const auto has_begun = [&](const auto& item) { return item.second.last_upgrade >= next.number; };
  const std::vector<HostId>& holders = round.module_holders[next.module];
  const bool is_to_be_had = retriever_.require(next.module, holders).has_value();
  if (is_to_be_had || holders.size() >= kQuorum) return;
  if (std::ranges::any_of(round.guests.at(spec.id).holdings, has_begun)) return;
  TERCET_PROBE("rebuild: dropped an upgrade that had not begun");
  note_ended_upgrade(spec, next.number);
  spec.upgrade.reset();
}

Result<> Rebuilder::revive(const Round& round, const Revival& revival) {
  TERCET_TRY(check_fits(round, revival));
  ClusterState& state = parts_.state;
  Assignment assignment{.version = revival.version,
                        .epoch = revival.epoch,
                        .fresh = false,
                        .format = state.format(),
                        .known_tokens = round.guests.at(revival.spec.id).tokens};
  for (const HostId& seat : revival.seats) {
    assignment.seats.push_back(state.member_on_or_nowhere(seat));
    if (!round.answered.contains(seat)) assignment.forgotten.push_back(seat);
  }
  const auto gateway =
      choose_gateway_to_revive(state.observe(parts_.health), revival.spec, assignment.seats);
  TERCET_TRY(gateway);
  assignment = state.handed_to(*gateway, std::move(assignment));
  assignment.forced = revival.forced;

  TERCET_PROBE("rebuild: a guest is back in etcd");
  context_.log(fmt::format("{}: rebuilt from the disks of {}{}", revival.spec.name,
                           fmt::join(revival.seats, ", "), revival.forced ? ", by force" : ""));
  parts_.chain.together([&] {
    state.revive({.spec = revival.spec,
                  .assignment = std::move(assignment),
                  .lineage = revival.lineage,
                  .rebuilt_from = revival.rebuilt_from});
    parts_.successions.begin(revival.spec);
  });
  parts_.actions.note(round.order.by, {.verb = "rebuild",
                                       .subject = revival.spec.name,
                                       .detail = revival.forced ? "by force" : ""});
  return {};
}

}  // namespace tercet::controller
