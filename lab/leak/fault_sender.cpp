#include "lab/leak/fault_sender.h"

#include <algorithm>

#include "lab/leak/spy.h"
#include "lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kTimeToLook = 20ms;

}  // namespace

FaultSender::FaultSender(const client::Cluster& cluster, const api::ClusterView& status,
                         const Attack& attack, const api::GuestView& probe)
    : cluster_(cluster), status_(status), attack_(attack), probe_(probe), seats_(seats_of(probe)) {}

Result<> FaultSender::prepare() { return inject(seats_[0], {}, real_now()); }

void FaultSender::follow(RealTime until) {
  if (!looking_.valid())
    looking_ = std::async(std::launch::async, [this] { return cluster_.guest(probe_.name); });
  if (looking_.wait_for(until - real_now()) != std::future_status::ready) return;
  const Result<api::GuestView> probe = looking_.get();
  if (!probe) return;
  const std::vector<std::string> now = seats_of(*probe);
  for (std::string& seat : seats_) {
    const auto heir = std::ranges::find_if(now, [&](auto& host) { return !among(seats_, host); });
    if (among(now, seat) || heir == now.end()) continue;
    seat = *heir;
  }
}

Result<> FaultSender::send(const SymbolSchedule& schedule) {
  for (size_t symbol = 0; symbol < schedule.bits.size(); ++symbol) {
    const RealTime start = schedule.start_of(symbol);
    TERCET_TRY(load::wait_until(start - kTimeToLook));
    if (real_now() < start) follow(start);
    TERCET_TRY(load::wait_until(start));
    const RealTime until = start + schedule.active;
    const bool in_time = real_now() < until - schedule.active / 2;
    missed_ += !in_time || !signal(schedule.bits[symbol], until);
    if (attack_.chases) TERCET_TRY(chase(schedule.bits[symbol], until));
  }
  return {};
}

// The host that the replica has left is healed, so that only one is ever slow.
Result<> FaultSender::chase(bool bit, RealTime until) {
  while (real_now() + 2 * kTimeToLook < until) {
    TERCET_TRY(load::wait_until(real_now() + kTimeToLook));
    const std::string left = seats_[0];
    follow(until);
    if (seats_[0] != left) missed_ += !inject(left, {}, until) || !signal(bit, until);
  }
  return {};
}

// A 0 is sent as an empty fault, so that the asking itself tells nothing.
Result<> FaultSender::signal(bool bit, RealTime until) {
  const api::FaultRequest fault = bit ? attack_.fault : api::FaultRequest{};
  TERCET_TRY(inject(seats_[0], fault, until));
  if (seats_.size() == 1) return {};
  if (attack_.sharing == Sharing::kTwoHosts) return inject(seats_[1], fault, until);
  if (attack_.sharing == Sharing::kSecondHost) return inject(seats_[1], {.pause_ms = 1}, until);
  return {};
}

Result<> FaultSender::inject(const std::string& id, api::FaultRequest fault, RealTime until) const {
  const auto host = std::ranges::find(status_.hosts, id, &api::HostView::id);
  if (host == status_.hosts.end()) return fail("{} joined during the trial", id);
  (fault.pause_ms > 0 ? fault.pause_ms : fault.for_ms) =
      std::max(1.0, to_milliseconds(until - real_now()));
  return cluster_.inject(*host, fault);
}

}  // namespace tercet::leak
