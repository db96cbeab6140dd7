#include "controller/commands/stopper.h"

#include <fmt/ranges.h>

#include "common/base/probe.h"
#include "controller/commands/removal_guard.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

constexpr unsigned kMostFences = 3;

tl::unexpected<Refusal> archive_is_behind(const std::string& name) {
  return refuse(Refusal::Kind::kConflict,
                "{} was not stopped, since its archivers lack some of what it has confirmed: see "
                "`tercet status`, and try again. With --force it is stopped all the same, and a "
                "restore from the archive will lack that",
                name);
}

tl::unexpected<Refusal> archive_is_damaged(const std::string& name, const std::string& damage) {
  return refuse(
      Refusal::Kind::kConflict,
      "{} was not stopped, since its copy in the archive is damaged ({}). That is fetched again "
      "while it serves: try again. With --force it is stopped all the same, and may be lost",
      name, damage);
}

tl::unexpected<Refusal> archive_may_be_behind(const std::string& name) {
  return refuse(Refusal::Kind::kConflict,
                "{} was not stopped, since too few of its replicas answer to tell whether the "
                "archive has all that it confirmed. With --force it is stopped all the same",
                name);
}

}  // namespace

void Stopper::start(const Guest& guest, Done<> done, const Actor& by, const StopTerms& terms) {
  begin(guest, {.done = std::move(done), .by = by, .terms = terms});
}

void Stopper::hold(const Guest& guest, Done<> done, bool is_forced) {
  begin(guest, {.done = std::move(done), .terms = {is_forced}, .only_holds = true});
}

void Stopper::hold_again(const Guest& guest, Held how) {
  parts_.state.keep_fenced(guest.id());
  held_[guest.id()] = how;
}

bool Stopper::is_archived(GuestId succession, GuestId guest) const {
  if (const auto held = held_.find(guest); held != held_.end())
    return held->second == Held::kArchived;
  const auto record = parts_.successions.find(succession);
  return record && record->last_whole == guest;
}

void Stopper::release(GuestId id) {
  if (held_.erase(id) > 0) hand_back(id);
}

void Stopper::begin(const Guest& guest, Order order) {
  const bool is_forced = order.terms.is_forced;
  if (const auto held = held_.find(guest.id()); held != held_.end()) {
    if (held->second == Held::kForced && !is_forced)
      return order.done(archive_is_behind(guest.name()));
    return order.only_holds ? order.done({}) : stop_held(guest, std::move(order));
  }
  if (is_forced && catching_up_.contains(guest.id()))
    catching_up_.extract(guest.id()).mapped().done(is_being_stopped(guest.name()));
  if (guest.is_being_stopped || catching_up_.contains(guest.id()))
    return order.done(is_being_stopped(guest.name()));
  order.was_starting = guest.assignment().fresh || (guest.report && guest.report->is_restoring);
  // No gateway takes an input before etcd says that the guest has started.
  if (guest.assignment().fresh && !order.only_holds) return finish(guest, std::move(order));
  order.awaits_archive = !is_forced && ArchiveWait::is_needed(guest, parts_.archivers);
  order.had_log = ArchiveWait::gateway_saves(guest);
  // A large ledger serves on while its archivers reread it.
  const bool may_take_long = guest.has_cold_pages() || ArchiveWait::seems_behind(guest) ||
                             !check_log_is_elsewhere(guest, parts_.health);
  if (order.awaits_archive ? may_take_long : !is_forced && ArchiveWait::is_halted(guest))
    return let_archive_catch_up(guest.id(), std::move(order));
  fence(guest, std::move(order));
}

// The archive had all of it when the hold began, which may be long ago.
void Stopper::stop_held(const Guest& guest, Order order) {
  if (order.terms.is_forced) return finish(guest, std::move(order));
  const GuestId id = guest.id();
  if (catching_up_.contains(id)) return order.done(is_being_stopped(guest.name()));
  const Epoch fence = guest.assignment().epoch;
  order.archive = std::make_unique<ArchiveWait>(
      context_, parts_.state, parts_.archivers, id, Epoch{fence.value - 1}, /*had_log=*/true,
      [this, id, fence, name = guest.name()](ArchiveWait::End end) {
        Order waited = std::move(catching_up_.extract(id).mapped());
        const Guest* held = held_.contains(id) ? parts_.state.find(id) : nullptr;
        if (!held || held->assignment().epoch != fence) {
          return waited.done(refuse(Refusal::Kind::kUndone,
                                    "{} was not stopped, since its restore has ended meanwhile",
                                    name));
        }
        if (end == ArchiveWait::End::kBehind) return waited.done(archive_is_behind(name));
        finish(*held, std::move(waited));
      });
  catching_up_[id] = std::move(order);
}

void Stopper::let_archive_catch_up(GuestId id, Order order) {
  const std::string name = parts_.state.find(id)->name();
  order.archive = std::make_unique<ArchiveWait>(
      context_, parts_.state, parts_.archivers, id, std::nullopt, order.had_log,
      [this, id, name](ArchiveWait::End end) {
        Order waited = std::move(catching_up_.extract(id).mapped());
        const std::string damage = std::exchange(waited.archive, nullptr)->damage();
        const Guest* guest = parts_.state.find(id);
        if (!guest) return waited.done(no_such_guest(name));
        if (end == ArchiveWait::End::kBehind)
          return waited.done(damage.empty() ? archive_is_behind(name)
                                            : archive_is_damaged(name, damage));
        if (end == ArchiveWait::End::kNoLog && ArchiveWait::is_needed(*guest, parts_.archivers))
          return waited.done(archive_may_be_behind(name));
        waited.had_log = waited.awaits_archive = end == ArchiveWait::End::kCaughtUp;
        waited.was_caught_up = waited.awaits_archive;
        fence(*guest, std::move(waited));
      });
  catching_up_[id] = std::move(order);
}

void Stopper::fence(const Guest& guest, Order order) {
  // A fence drops the gateway's log, which the guest would need if it were handed back.
  const bool may_be_undone = order.awaits_archive && (order.only_holds || !order.was_caught_up);
  if (may_be_undone && !check_log_is_elsewhere(guest, parts_.health))
    return order.done(archive_may_be_behind(guest.name()));
  ++order.fences;
  const GuestId id = guest.id();
  const bool has_log =
      guest.report && !guest.is(GuestState::kRecovering) && !guest.is(GuestState::kDeposed);
  stops_[id] = {std::move(order), guest.assignment().epoch, has_log && !guest.assignment().forced};
  const auto note = [&](Role role, const std::string& node) {
    stops_[id].followed_before[{role, node}] = parts_.detector.status_of(role, node).followed;
  };
  for (const auto& [gateway, record] : parts_.state.gateways()) note(Role::kGateway, gateway.value);
  for (const HostId& seat : guest.assignment().seat_hosts()) note(Role::kHost, seat.value);
  parts_.state.fence(id);
  parts_.chain.when_committed(lifetime_.guard([this, id](const Outcome<>& committed) {
    const auto stop = stops_.find(id);
    if (!committed || stop == stops_.end()) return;
    stop->second.fence = parts_.chain.revision();
    stop->second.fenced_at = context_.loop.now();
  }));
}

void Stopper::remove(const Guest& guest, Successions::Ending ending) {
  ending.is_archived_to_its_end =
      held_.contains(guest.id()) && held_.at(guest.id()) == Held::kArchived;
  parts_.successions.end(guest, ending);
  held_.erase(guest.id());
  parts_.shares.give_back(guest);
  parts_.names.hold(guest.name(), guest.tenant());
  parts_.state.remove(guest.id());
}

void Stopper::unlist_those_that_have_ended() {
  std::vector<std::pair<GuestId, std::string>> ended;
  for (const auto& [id, guest] : parts_.state.guests()) {
    if (const Result<> live = parts_.successions.check_is_live(guest.record.spec); !live)
      ended.emplace_back(id, live.error().message);
  }
  for (const auto& [id, why] : ended) {
    TERCET_PROBE("controller: unlisted a guest that had ended");
    const Guest& guest = *parts_.state.find(id);
    const std::string name = guest.name();
    context_.log(fmt::format("{}: etcd lists guest {}, but {}", name, id, why));
    held_.erase(id);
    parts_.shares.give_back(guest);
    parts_.state.unlist(id);
    if (const auto stop = stops_.extract(id)) stop.mapped().order.done(no_such_guest(name));
  }
}

// Those that are fenced are checked before the deletion.
void Stopper::drop_orders_without_hold() {
  for (auto next = catching_up_.begin(); next != catching_up_.end();) {
    const auto at = next++;
    const Guest* guest = parts_.state.find(at->first);
    if (guest && at->second.has_lost_hold_of(*guest))
      catching_up_.extract(at).mapped().done(hold_was_lost(guest->name()));
  }
}

void Stopper::tick() {
  drop_orders_without_hold();
  for (auto next = stops_.begin(); next != stops_.end();) {
    const auto at = next++;
    const Guest& guest = *parts_.state.find(at->first);
    if (!at->second.fence || at->second.order.archive) continue;
    note_seats(guest, at->second);
    if (is_fenced(guest, at->second)) {
      on_fenced(guest, at->second);
    } else if (!at->second.seats_refuse_at &&
               context_.loop.now() - at->second.fenced_at > timings::kFenceLimit) {
      TERCET_PROBE("controller: refused a stop that too few had heard of");
      withdraw(guest.id(), explain(guest, at->second));
    }
  }
}

void Stopper::on_fenced(const Guest& guest, Stop& stop) {
  const auto conclude = [this, id = guest.id()](ArchiveWait::End end) {
    if (end != ArchiveWait::End::kBehind)
      return on_archived(id, end == ArchiveWait::End::kCaughtUp ? Held::kArchived : Held::kNoLog);
    TERCET_PROBE("controller: put off a stop for the archive");
    Order order = lift_fence(id);
    if (order.fences < kMostFences) return let_archive_catch_up(id, std::move(order));
    order.done(archive_is_behind(parts_.state.find(id)->name()));
  };
  if (!stop.order.awaits_archive) return conclude(ArchiveWait::End::kNoLog);
  stop.order.archive = std::make_unique<ArchiveWait>(context_, parts_.state, parts_.archivers,
                                                     guest.id(), stop.epoch,
                                                     /*had_log=*/true, conclude);
}

void Stopper::on_archived(GuestId id, Held how) {
  const Guest& guest = *parts_.state.find(id);
  if (stops_.at(id).order.has_lost_hold_of(guest))
    return withdraw(id, hold_was_lost(guest.name()).value());
  Order order = std::move(stops_.extract(id).mapped().order);
  held_[id] = order.terms.is_forced ? Held::kForced : how;
  order.only_holds ? order.done({}) : finish(guest, std::move(order));
}

// A link that has closed proves nothing: either end closes one that has long been silent.
std::vector<std::string> Stopper::unheard(Role role, std::vector<std::string> ids,
                                          const Stop& stop) const {
  std::erase_if(ids, [&](const std::string& id) {
    const NodeStatus node = parts_.detector.status_of(role, id);
    const auto before = stop.followed_before.find({role, id});
    const bool is_stale =
        before != stop.followed_before.end() &&
        (before->second == node.followed || (before->second == 0 && !node.is_of_this_etcd));
    return node.incarnation == 0 || (node.followed >= *stop.fence && !is_stale);
  });
  return ids;
}

std::vector<std::string> Stopper::unheard_gateways(const Guest& guest, const Stop& stop) const {
  std::vector<std::string> ids;
  for (const auto& [id, record] : parts_.state.gateways()) {
    if (!stop.had_one_gateway || id == guest.assignment().gateway) ids.push_back(id.value);
  }
  return unheard(Role::kGateway, std::move(ids), stop);
}

std::vector<std::string> Stopper::unheard_seats(const Guest& guest, const Stop& stop) const {
  std::vector<std::string> ids;
  for (const HostId& seat : guest.assignment().seat_hosts()) {
    if (!guest.has_forgotten(seat)) ids.push_back(seat.value);
  }
  return unheard(Role::kHost, std::move(ids), stop);
}

// The hosts count only once the gateways have had their time. Otherwise a tenant could time its
// stops to learn when its hosts' heartbeats are due, and so tell one host from another.
void Stopper::note_seats(const Guest& guest, Stop& stop) const {
  const RealTime now = context_.loop.now();
  if (stop.seats_refuse_at || now - stop.fenced_at < timings::kFenceBySeats) return;
  const size_t enough_to_serve = std::min(guest.assignment().seats.size(), size_t{kQuorum});
  if (unheard_seats(guest, stop).size() < enough_to_serve) {
    stop.seats_refuse_at = now + timings::kSeatsGrace;
  }
}

bool Stopper::is_fenced(const Guest& guest, const Stop& stop) const {
  return unheard_gateways(guest, stop).empty() ||
         (stop.seats_refuse_at && context_.loop.now() >= *stop.seats_refuse_at);
}

Refusal Stopper::explain(const Guest& guest, const Stop& stop) const {
  return refuse(Refusal::Kind::kNotYet,
                "{} was not stopped, since it may still serve, cut off from the controllers: "
                "nothing is heard from {}, nor from {}. Try again when they are back. If they "
                "are switched off for good, `tercet forget` them",
                guest.name(), fmt::join(unheard_gateways(guest, stop), " or "),
                fmt::join(unheard_seats(guest, stop), " or "))
      .value();
}

void Stopper::finish(const Guest& guest, Order order) {
  Action action{"stop", guest.name(), guest.tenant()};
  const std::string name = action.subject, set = guest.record.spec.archive.value.set;
  parts_.chain.together([&] {
    remove(guest, {order.terms.final_state, order.was_starting});
    parts_.actions.note(order.by, std::move(action));
  });
  parts_.chain.when_committed([&replicator = parts_.replicator, done = std::move(order.done), name,
                               set, is_forced = order.terms.is_forced](const Outcome<>& committed) {
    // --force does without archivers that are down. They are told when they are back.
    const auto answer = [=](const Outcome<>& stored) { done(is_forced ? Outcome<>() : stored); };
    if (committed && is_forced && !replicator.check_writable()) return done({});
    if (committed) return replicator.when_stored(answer, set);
    done(refuse(Refusal::Kind::kUnavailable,
                "etcd did not confirm the stop, so {} may come back though the status lacks it: "
                "repeat the stop until it succeeds, or says that there is no such guest",
                name));
  });
}

Stopper::Order Stopper::lift_fence(GuestId id) {
  Order order = std::move(stops_.extract(id).mapped().order);
  hand_back(id);
  return order;
}

void Stopper::hand_back(GuestId id) {
  parts_.state.lift_fence(id);
  parts_.gateways.hand_back(*parts_.state.find(id));
}

void Stopper::withdraw(GuestId id, const Refusal& why) { lift_fence(id).done(tl::unexpected(why)); }

void Stopper::withdraw_all(const Refusal& why) {
  while (!stops_.empty()) withdraw(stops_.begin()->first, why);
  fail_all(why);
}

void Stopper::fail_all(const Refusal& why) {
  for (const auto& [id, stop] : std::exchange(stops_, {})) stop.order.done(tl::unexpected(why));
  for (const auto& [id, order] : std::exchange(catching_up_, {})) order.done(tl::unexpected(why));
}

}  // namespace tercet::controller
