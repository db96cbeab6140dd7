#include "controller/commands/stopper.h"

#include <fmt/ranges.h>

#include "common/base/probe.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

void Stopper::start(const Guest& guest, Done<> done, const Actor& by) {
  if (guest.is_being_stopped) return done(is_being_stopped(guest.name()));
  // No gateway takes an input before etcd says that the guest has started.
  if (guest.assignment().fresh) return finish(guest, std::move(done), by);
  const GuestId id = guest.id();
  const bool has_log =
      guest.report && !guest.is(GuestState::kRecovering) && !guest.is(GuestState::kDeposed);
  stops_[id] = {std::move(done), by, has_log && !guest.assignment().forced};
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

void Stopper::remove(const Guest& guest) {
  parts_.shares.give_back(guest);
  parts_.names.hold(guest.name(), guest.tenant());
  parts_.state.remove(guest.id());
}

void Stopper::tick() {
  for (auto next = stops_.begin(); next != stops_.end();) {
    const auto at = next++;
    const Guest& guest = *parts_.state.find(at->first);
    if (!at->second.fence) continue;
    note_seats(guest, at->second);
    if (is_fenced(guest, at->second)) {
      Stop stop = std::move(stops_.extract(at).mapped());
      finish(guest, std::move(stop.done), stop.by);
    } else if (!at->second.seats_refuse_at &&
               context_.loop.now() - at->second.fenced_at > timings::kFenceLimit) {
      TERCET_PROBE("controller: refused a stop that too few had heard of");
      withdraw(guest.id(), explain(guest, at->second));
    }
  }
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

void Stopper::finish(const Guest& guest, Done<> done, const Actor& by) {
  Action action{"stop", guest.name(), guest.tenant()};
  std::string name = action.subject;
  remove(guest);
  parts_.actions.note(by, std::move(action));
  parts_.chain.when_committed([done = std::move(done),
                               name = std::move(name)](const Outcome<>& committed) {
    if (committed) return done({});
    done(refuse(Refusal::Kind::kUnavailable,
                "etcd did not confirm the stop, so {} may come back though the status lacks it: "
                "repeat the stop until it succeeds, or says that there is no such guest",
                name));
  });
}

void Stopper::withdraw(GuestId id, const Refusal& why) {
  const Done<> done = std::move(stops_.extract(id).mapped().done);
  parts_.state.lift_fence(id);
  parts_.gateways.hand_back(*parts_.state.find(id));
  done(tl::unexpected(why));
}

void Stopper::withdraw_all(const Refusal& why) {
  while (!stops_.empty()) withdraw(stops_.begin()->first, why);
}

void Stopper::fail_all(const Refusal& why) {
  for (const auto& [id, stop] : std::exchange(stops_, {})) stop.done(tl::unexpected(why));
}

}  // namespace tercet::controller
