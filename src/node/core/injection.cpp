#include "node/core/injection.h"

#include <cmath>

namespace tercet::node {
namespace {

using net::Direction;
using net::FaultKind;

Result<> check(const api::FaultRequest& wanted) {
  if (wanted.cpu < 0 || wanted.cpu > 0.99) return fail("cpu must be from 0 to 0.99");
  if (wanted.cpu > 0 && wanted.pause_ms > 0) return fail("give either cpu or a pause, not both");
  for (const double milliseconds :
       {wanted.pause_ms, wanted.delay_ms, wanted.jitter_ms, wanted.disk_delay_ms, wanted.for_ms}) {
    if (milliseconds < 0 || milliseconds > to_milliseconds(24h)) {
      return fail("a time must be from 0 to 24 hours");
    }
  }
  return {};
}

std::vector<net::Fault> translate(const api::FaultRequest& wanted) {
  std::vector<net::Fault> faults;
  const auto add = [&](FaultKind kind) -> net::Fault& {
    return faults.emplace_back(
        net::Fault{.kind = kind, .duration = from_milliseconds(wanted.for_ms)});
  };
  if (wanted.cpu > 0) add(FaultKind::kCpu).percent = std::max(1L, std::lround(wanted.cpu * 100));
  if (wanted.pause_ms > 0) add(FaultKind::kPause).duration = from_milliseconds(wanted.pause_ms);
  if (wanted.delay_ms > 0 || wanted.jitter_ms > 0) {
    net::Fault& delay = add(FaultKind::kDelay);
    delay.delay = from_milliseconds(wanted.delay_ms);
    delay.jitter = from_milliseconds(wanted.jitter_ms);
    delay.peers = wanted.peers;
  }
  if (wanted.cut_in || wanted.cut_out) {
    net::Fault& cut = add(FaultKind::kCut);
    if (wanted.cut_in != wanted.cut_out) {
      cut.direction = wanted.cut_in ? Direction::kIn : Direction::kOut;
    }
    cut.peers = wanted.peers;
  }
  if (wanted.cut_etcd) {
    net::Fault& cut = add(FaultKind::kCut);
    cut.peers = {std::string(net::Faults::kEtcd)};
    cut.etcd = true;
  }
  if (wanted.disk_delay_ms > 0) {
    add(FaultKind::kSlowDisk).delay = from_milliseconds(wanted.disk_delay_ms);
  }
  if (wanted.disk_fail) add(FaultKind::kFailingSync);
  if (wanted.disk_full) add(FaultKind::kFullDisk);
  return faults;
}

}  // namespace

Result<> inject(net::Faults& faults, const api::FaultRequest& wanted) {
  TERCET_TRY(check(wanted));
  faults.clear_all();
  for (net::Fault& fault : translate(wanted)) TERCET_TRY(faults.inject(std::move(fault)));
  return {};
}

}  // namespace tercet::node
