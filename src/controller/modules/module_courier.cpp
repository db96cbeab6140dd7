#include "controller/modules/module_courier.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/membership/module_download.h"
#include "cluster/records/env_encryption.h"
#include "common/base/check.h"
#include "common/runtime/offload.h"
#include "controller/policy/timings.h"
#include "controller/state/fair_share.h"

namespace tercet::controller {
namespace {

using cluster::ModuleOrder;
using cluster::ModuleReport;

constexpr uint64_t kMaxUploadBytes = 1536 << 20;
static_assert(is_fair_share(kUsualExportedState + kMaxModuleSize,
                            kUsualExportedState + kMaxModuleSize, kMaxUploadBytes),
              "an idle leader must take the largest backup");

constexpr size_t kMaxHoldersNamed = 6;
constexpr Duration kStoreReminderGap = 500ms;
// A delivery may take this long, and a second more for each so many bytes of its uploads.
constexpr Duration kDeliveryLimit = 10s;
constexpr size_t kSlowestDeliveryRate = 2 << 20;
// An archiver supplies dozens of hosts at once while a site is restored.
constexpr size_t kSlowestArchiversRate = 512 << 10;
// No further upload is started while hosts may be asking for this much: 70 ms of a gigabit link.
constexpr size_t kMaxBytesInFlight = 8 << 20;
// After this a delivery holds up no other. Its hosts may have hung.
constexpr Duration kDeliveryTurn = 500ms;
constexpr Duration kTransitSweepGap = 1s;
constexpr Duration kHolderMemory = 5s;

}  // namespace

bool ModuleCourier::Transit::is_asked_for() const {
  return !std::ranges::all_of(askers, &std::weak_ptr<char>::expired);
}

ModuleCourier::ModuleCourier(const cluster::Context& context, FailureDetector& detector,
                             const ClusterState& state)
    : context_(context),
      detector_(detector),
      state_(state),
      server_(
          context.loop,
          [this](const std::string& hash, uint64_t offset, size_t size, const auto& done) {
            const auto found = transits_.find(hash);
            if (found == transits_.end() || !found->second.upload) return done({});
            const ByteView whole = found->second.upload->view();
            done(Bytes(whole.substr(std::min<uint64_t>(offset, whole.size()), size)));
          },
          [this](const HostId& host, const cluster::ModuleRequest& request) {
            return may_have(host, request.module);
          }) {}

// Uploads.

Outcome<> ModuleCourier::hold(const std::string& tenant, const cluster::PackedModule& packed,
                              const Lifetime& asker) {
  Transit& transit = transits_[packed.hash];
  if (!transit.upload) {
    // A larger state takes nearly a whole share, so there is one such at a time.
    const auto weight_of = [](const SharedBytes& upload) {
      return std::min<uint64_t>(upload.size(), kUsualExportedState);
    };
    uint64_t own = weight_of(packed.stored), all = own;
    for (const auto& [hash, other] : transits_) {
      if (!other.upload) continue;
      all += weight_of(*other.upload);
      if (other.tenant == tenant) own += weight_of(*other.upload);
    }
    if (!is_fair_share(own, all, kMaxUploadBytes)) {
      return refuse(Refusal::Kind::kNotYet,
                    "too many modules and restored states are on their way to hosts: try again "
                    "shortly");
    }
    transit.upload = packed.stored;
    transit.tenant = tenant;
  }
  transit.askers.push_back(asker.observe());
  transit.asked_at = context_.loop.now();
  return {};
}

bool ModuleCourier::is_awaited(const std::string& hash) const {
  return std::ranges::any_of(state_.guests_naming(hash), [&](GuestId id) {
    const Guest& guest = *state_.find(id);
    const GuestSpec& spec = guest.record.spec;
    return guest.assignment().fresh || (spec.origin == hash && guest.needs_origin()) ||
           (spec.upgrade && spec.upgrade->to.module == hash);
  });
}

bool ModuleCourier::is_starved(const Guest& guest) const {
  std::vector<HostId> seats = guest.assignment().seat_hosts();
  std::erase_if(seats, [&](const HostId& seat) { return guest.votes_on(seat); });
  return guest.assignment().fresh && !seats.empty() &&
         std::ranges::all_of(seats, [&](const HostId& seat) {
           // An earlier report was of its predecessor, which may have had the same origin.
           const auto found = starved_at_.find({guest.id(), seat});
           return found != starved_at_.end() && found->second > guest.epoch_since + 1s;
         });
}

void ModuleCourier::sweep() {
  const RealTime now = context_.loop.now();
  next_sweep_ = now + kTransitSweepGap;
  std::erase_if(starved_at_, [&](const auto& each) { return now - each.second > kHolderMemory; });
  for (auto next = transits_.begin(); next != transits_.end();) {
    const auto at = next++;
    auto& [hash, transit] = *at;
    std::erase_if(transit.askers, [](const auto& asker) { return asker.expired(); });
    std::erase_if(transit.holders,
                  [&](const auto& holder) { return now - holder.second > kHolderMemory; });
    if (transit.is_asked_for()) {
      transit.asked_at = now;
      continue;
    }
    if (transit.upload &&
        (now - transit.asked_at > timings::kModuleRetention || !is_awaited(hash))) {
      free_off_loop(context_.loop,
                    std::make_shared<SharedBytes>(*std::exchange(transit.upload, std::nullopt)));
    }
    if (!transit.upload && transit.holders.empty()) transits_.erase(at);
  }
}

// Deliveries.

void ModuleCourier::deliver(Order order, const Lifetime& asker, Done<> done) {
  std::ranges::sort(order.hosts);
  order.hosts.erase(std::unique(order.hosts.begin(), order.hosts.end()), order.hosts.end());
  TERCET_CHECK(!order.modules.empty() && order.needed > 0 && order.needed <= order.hosts.size());
  Delivery& delivery =
      deliveries_.emplace_back(Delivery{std::move(order), {}, asker.observe(), std::move(done)});
  for (const std::string& hash : delivery.order.modules) {
    Transit& transit = transits_[hash];
    transit.askers.push_back(asker.observe());
    if (transit.upload) {
      constexpr size_t kWindow = cluster::ModuleDownload::kChunksInFlight * cluster::kChunkSize;
      const size_t size = transit.upload->size();
      delivery.upload_bytes += size;
      delivery.window_bytes += std::min(size, kWindow) * delivery.order.hosts.size();
    }
    for (const HostId& host : delivery.order.hosts) delivery.missing[host].insert(hash);
  }
  start_deliveries();
}

void ModuleCourier::start_deliveries() {
  const RealTime now = context_.loop.now();
  size_t in_flight = 0;
  for (Delivery& delivery : deliveries_) {
    if (!delivery.started_at) {
      if (delivery.window_bytes > 0 && in_flight >= kMaxBytesInFlight) continue;
      delivery.started_at = now;
      const Duration limit =
          kDeliveryLimit +
          1s * static_cast<int64_t>(delivery.upload_bytes / kSlowestDeliveryRate +
                                    delivery.order.archived_bytes / kSlowestArchiversRate);
      delivery.deadline = std::min(delivery.deadline, now + limit);
      if (!has_ended(delivery)) remind(delivery);
    }
    if (now - *delivery.started_at < kDeliveryTurn) in_flight += delivery.window_bytes;
  }
}

void ModuleCourier::remind(Delivery& delivery) {
  delivery.next_reminder = context_.loop.now() + kStoreReminderGap;
  for (const auto& [host, modules] : delivery.missing) {
    for (const std::string& hash : modules) send(host, hash, ModuleOrder::Store{});
  }
}

void ModuleCourier::on_stored(const HostId& from, const std::string& hash) {
  const RealTime now = context_.loop.now();
  for (Delivery& delivery : deliveries_) {
    const auto found = delivery.missing.find(from);
    if (found == delivery.missing.end() || found->second.erase(hash) == 0) continue;
    transits_[hash].holders[from] = now;
    if (found->second.empty()) delivery.missing.erase(found);
    if (delivery.count_stored() >= delivery.order.needed)
      delivery.deadline = std::min(delivery.deadline, now + delivery.order.patience_for_rest);
  }
  finish_deliveries();
}

bool ModuleCourier::has_ended(const Delivery& delivery) const {
  const size_t awaited = std::ranges::count_if(
      delivery.missing, [this](const auto& entry) { return is_up(entry.first); });
  return delivery.asker.expired() || context_.loop.now() >= delivery.deadline || awaited == 0 ||
         delivery.count_stored() + awaited < delivery.order.needed;
}

void ModuleCourier::finish_deliveries() {
  std::list<Delivery> ended;
  for (auto next = deliveries_.begin(); next != deliveries_.end();) {
    if (const auto at = next++; has_ended(*at)) ended.splice(ended.end(), deliveries_, at);
  }
  for (const Delivery& delivery : ended) {
    if (delivery.asker.expired()) continue;
    if (delivery.count_stored() >= delivery.order.needed) {
      delivery.done({});
      continue;
    }
    std::vector<HostId> failed;
    for (const auto& [host, modules] : delivery.missing) failed.push_back(host);
    delivery.done(refuse(Refusal::Kind::kNotYet,
                         "{} did not store the module, so nothing has changed: see `tercet "
                         "status`, and try again",
                         fmt::join(failed, " and ")));
  }
  start_deliveries();
}

void ModuleCourier::tick() {
  const RealTime now = context_.loop.now();
  finish_deliveries();
  for (Delivery& delivery : deliveries_) {
    if (now >= delivery.next_reminder) remind(delivery);
  }
  if (now >= next_sweep_) sweep();
}

// Hosts' questions.

void ModuleCourier::on_report(const HostId& from, const ModuleReport& report) {
  switch (report.state) {
    case ModuleReport::State::kWanted:
      return on_wanted(from, report.module);
    case ModuleReport::State::kStored:
      return on_stored(from, report.module);
    case ModuleReport::State::kUnused:
      return on_unused(from, report.module);
    case ModuleReport::State::kStarved:
      for (const Guest* guest : users_on(from, report.module))
        starved_at_[{guest->id(), from}] = context_.loop.now();
  }
}

std::vector<const Guest*> ModuleCourier::users_on(const HostId& host,
                                                  const std::string& hash) const {
  std::vector<const Guest*> users;
  for (const GuestId id : state_.guests_on(host)) {
    if (state_.guests_naming(hash).contains(id)) users.push_back(state_.find(id));
  }
  return users;
}

bool ModuleCourier::may_have(const HostId& host, const std::string& hash) const {
  const auto is_told_to_store = [&](const Delivery& delivery) {
    const auto found = delivery.missing.find(host);
    return found != delivery.missing.end() && found->second.contains(hash);
  };
  return !users_on(host, hash).empty() || std::ranges::any_of(deliveries_, is_told_to_store);
}

// Replicas that vote come first, and count even if the leader does not hear their hosts. A gateway
// sees a host die sooner, and may reach one that is cut off from the controllers.
std::vector<HostId> ModuleCourier::find_holders(const std::string& hash,
                                                const HostId& asker) const {
  std::vector<HostId> holders;
  const auto add = [&](const HostId& host, bool even_if_unheard = false) {
    if (holders.size() < kMaxHoldersNamed && host != asker &&
        (even_if_unheard ? state_.hosts().contains(host) : is_up(host)) &&
        std::ranges::count(holders, host) == 0) {
      holders.push_back(host);
    }
  };
  const std::vector<const Guest*> own = users_on(asker, hash);
  for (const Guest* guest : own) {
    for (const auto& [host, replica] : guest->replicas) {
      if (replica.state == ReplicaState::kVoting || replica.state == ReplicaState::kSlow)
        add(host, /*even_if_unheard=*/true);
    }
  }
  if (const auto found = transits_.find(hash); found != transits_.end()) {
    for (const auto& [host, heard_at] : found->second.holders) add(host);
  }
  for (const Guest* guest : own) {
    for (const Member& member : guest->assignment().members()) add(member.host);
  }
  for (const GuestId id : state_.guests_naming(hash)) {
    if (holders.size() == kMaxHoldersNamed) break;
    for (const Member& seat : state_.find(id)->assignment().seats) add(seat.host);
  }
  // No gateway may have reported lately.
  for (const Guest* guest : own) {
    for (const Member& seat : guest->assignment().seats) add(seat.host, /*even_if_unheard=*/true);
  }
  // The asker is often there to replace a frozen host, and would lose a quarter of a second on it.
  std::ranges::stable_partition(holders, [&](const HostId& host) {
    return !detector_.status_of(Role::kHost, host.value).overdue;
  });
  return holders;
}

void ModuleCourier::on_wanted(const HostId& from, const std::string& hash) {
  if (!may_have(from, hash)) return;
  ModuleOrder::FetchFrom answer;
  const auto transit = transits_.find(hash);
  if (transit != transits_.end() && transit->second.upload) {
    const ByteView upload = transit->second.upload->view();
    if (upload.size() <= ModuleOrder::Take::kMaxSize)
      return send(from, hash, ModuleOrder::Take{Bytes(upload)});
    answer.sources.push_back({Role::kController});
  }
  for (const Delivery& delivery : deliveries_) {
    const auto& archiver = delivery.order.archiver;
    if (archiver && delivery.missing.contains(from) && delivery.missing.at(from).contains(hash) &&
        answer.sources.empty())
      answer.sources.push_back({Role::kArchiver, archiver->id, archiver->address});
  }
  for (const Guest* guest : users_on(from, hash)) {
    const auto& archiver = guest->record.spec.archive.value.origin_source;
    if (archiver && guest->needs_origin())
      answer.sources.push_back({Role::kArchiver, archiver->id, archiver->address});
  }
  for (const HostId& holder : find_holders(hash, from)) {
    send(holder, hash, ModuleOrder::GiveTo{from});
    answer.sources.push_back(cluster::ModuleSource::of(state_.member_on(holder)));
  }
  send(from, hash, std::move(answer));
}

// The host may have a replica that it has yet to hear of. Nobody can be sure which modules a
// quarantined guest uses.
void ModuleCourier::on_unused(const HostId& from, const std::string& hash) {
  const RealTime now = context_.loop.now();
  const auto has_as_origin = [&](const Guest* guest) { return guest->record.spec.origin == hash; };
  const auto needed_it_to_start = [&](const Guest* guest) {
    return has_as_origin(guest) || cluster::env_key_name(guest->record.spec) == hash;
  };
  const std::vector<const Guest*> own = users_on(from, hash);
  const auto found = transits_.find(hash);
  const bool is_in_transit = found != transits_.end() && found->second.is_asked_for();
  const bool awaited = is_awaited(hash);
  if (!is_in_transit && !awaited && std::ranges::all_of(own, needed_it_to_start) &&
      state_.quarantined().empty()) {
    return send(from, hash, ModuleOrder::Drop{});
  }
  if (!is_in_transit && !awaited) return;
  transits_[hash].holders[from] = now;
}

bool ModuleCourier::is_up(const HostId& host) const {
  return state_.hosts().contains(host) &&
         detector_.status_of(Role::kHost, host.value).liveness != Liveness::kDown;
}

void ModuleCourier::send(const HostId& to, const std::string& hash, ModuleOrder::Action action) {
  detector_.send(Role::kHost, to.value, ModuleOrder{hash, std::move(action)});
}

}  // namespace tercet::controller
