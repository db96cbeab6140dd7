#include "controller/state/recorded_stops.h"

#include "cluster/records/keys.h"

namespace tercet::controller {

RecordedStops::RecordedStops(ClusterState& state, LastingWriter& lasting) : lasting_(lasting) {
  state.on_removal(std::bind_front(&RecordedStops::record, this));
}

void RecordedStops::record(const cluster::GuestRecord& guest) {
  constexpr size_t kMostBytesOfTenant = 32 << 10;  // Over 300 stops.
  const std::string key = cluster::keys::stop(guest.spec.tenant, guest.spec.id);
  auto stop = lasting_.read<cluster::StoppedRecord>(key);
  stop.forced_recoveries = std::max(stop.forced_recoveries, guest.lineage.forced_recoveries);
  lasting_.write(key, stop);
  lasting_.prune(cluster::keys::stops_of(guest.spec.tenant), kMostBytesOfTenant,
                 [](const std::string&) { return true; });
}

void RecordedStops::note_was_starting(const Tenant& tenant, GuestId guest) {
  const std::string key = cluster::keys::stop(tenant, guest);
  auto stop = lasting_.read<cluster::StoppedRecord>(key);
  stop.was_starting = true;
  lasting_.write(key, stop);
}

bool RecordedStops::was_starting(const Tenant& tenant, GuestId guest) const {
  return lasting_.read<cluster::StoppedRecord>(cluster::keys::stop(tenant, guest)).was_starting;
}

std::optional<uint64_t> RecordedStops::forced_recoveries_at_stop(const GuestSpec& spec) const {
  const std::string key = cluster::keys::stop(spec.tenant, spec.id);
  if (!lasting_.get(key).value) return std::nullopt;
  return lasting_.read<cluster::StoppedRecord>(key).forced_recoveries;
}

}  // namespace tercet::controller
