#include "tools/lab/leak/sender.h"

#include <algorithm>

#include "tools/lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kTimeToLook = 20ms;

std::vector<std::string> seats_of(const api::GuestStatus& guest) {
  std::vector<std::string> seats;
  for (const api::ReplicaStatus& replica : guest.replicas) {
    if (!replica.newcomer) seats.push_back(replica.host);
  }
  return seats;
}

bool among(const std::vector<std::string>& hosts, const std::string& host) {
  return std::ranges::count(hosts, host) > 0;
}

}  // namespace

Sender::Sender(const client::Cluster& cluster, const api::Status& status, const Attack& attack,
               const api::GuestStatus& probe, ByteView probe_wasm)
    : cluster_(cluster),
      status_(status),
      attack_(attack),
      probe_(probe),
      probe_wasm_(probe_wasm),
      seats_(seats_of(probe)) {}

Result<> Sender::prepare() {
  const bool needs_guest =
      attack_.means == Means::kNeighbour || attack_.means == Means::kSameGateway;
  return needs_guest ? settle_neighbour() : inject(seats_[0], {}, real_now());
}

Result<> Sender::settle_neighbour() {
  neighbour_.reset();
  const bool same_gateway = attack_.means == Means::kSameGateway;
  api::Deployment deployment{.name = fmt::format("{}-n{}", probe_.name, moves_),
                             .gateway = probe_.gateway};
  for (const api::GatewayStatus& gateway : status_.gateways) {
    if (!same_gateway && gateway.id != probe_.gateway) deployment.gateway = gateway.id;
  }
  // The last hosts are the likeliest to be free.
  std::vector<std::string> others;
  for (auto host = status_.hosts.rbegin(); host != status_.hosts.rend(); ++host) {
    if (!among(seats_, host->id)) others.push_back(host->id);
  }
  Result<> outcome = fail("a neighbour needs more hosts than this cluster has");
  for (size_t first = 0; first + 2 + same_gateway <= others.size(); ++first) {
    deployment.on = {same_gateway ? others[first + 2] : seats_[0], others[first],
                     others[first + 1]};
    outcome = Neighbour::deploy(cluster_, deployment, probe_wasm_).map([this](auto neighbour) {
      neighbour_ = std::move(neighbour);
    });
    if (outcome) break;
  }
  return outcome;
}

void Sender::follow() {
  const Result<api::GuestStatus> probe = cluster_.guest(probe_.name);
  if (!probe) return;
  const std::vector<std::string> now = seats_of(*probe);
  for (std::string& seat : seats_) {
    const auto heir = std::ranges::find_if(now, [&](auto& host) { return !among(seats_, host); });
    if (among(now, seat) || heir == now.end()) continue;
    seat = *heir;
    ++moves_;
    if (&seat == &seats_[0] && attack_.means == Means::kNeighbour) settle_neighbour();
  }
}

Result<> Sender::send(const Schedule& schedule) {
  for (size_t symbol = 0; symbol < schedule.bits.size(); ++symbol) {
    const RealTime start = schedule.start_of(symbol);
    TERCET_TRY(load::wait_until(start - kTimeToLook));
    if (real_now() < start) follow();
    TERCET_TRY(load::wait_until(start));
    const RealTime until = start + schedule.active;
    const bool in_time = real_now() < until - schedule.active / 2;
    missed_ += !in_time || !signal(schedule.bits[symbol], until);
    if (attack_.chases) TERCET_TRY(chase(schedule.bits[symbol], until));
  }
  return {};
}

// The host that the replica has left is healed, so that only one is ever slow.
Result<> Sender::chase(bool bit, RealTime until) {
  while (real_now() + 2 * kTimeToLook < until) {
    TERCET_TRY(load::wait_until(real_now() + kTimeToLook));
    const std::string left = seats_[0];
    follow();
    if (seats_[0] != left) missed_ += !inject(left, {}, until) || !signal(bit, until);
  }
  return {};
}

// A 0 is sent as an empty fault, so that the asking itself tells nothing.
Result<> Sender::signal(bool bit, RealTime until) {
  const api::Fault fault = bit ? attack_.fault : api::Fault{};
  switch (attack_.means) {
    case Means::kOneHost:
      return inject(seats_[0], fault, until);
    case Means::kTwoHosts:
    case Means::kSecondHost:
      TERCET_TRY(inject(seats_[0], fault, until));
      if (seats_.size() == 1) return {};
      return inject(seats_[1],
                    attack_.means == Means::kTwoHosts ? fault : api::Fault{.pause_ms = 1}, until);
    case Means::kNeighbour:
    case Means::kSameGateway:
      break;
  }
  if (!neighbour_) return fail("the neighbour could not follow the probe");
  if (bit) neighbour_->flood_until(until);
  return {};
}

Result<> Sender::inject(const std::string& id, api::Fault fault, RealTime until) const {
  const auto host = std::ranges::find(status_.hosts, id, &api::HostStatus::id);
  if (host == status_.hosts.end()) return fail("{} joined during the trial", id);
  (fault.pause_ms > 0 ? fault.pause_ms : fault.for_ms) =
      std::max(1.0, to_milliseconds(until - real_now()));
  return cluster_.inject(*host, fault);
}

}  // namespace tercet::leak
