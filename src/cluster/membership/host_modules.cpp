#include "cluster/membership/host_modules.h"

#include "common/base/hash.h"
#include "common/base/overloaded.h"

namespace tercet::cluster {
namespace {

// An order lapses if it is neither repeated nor made use of for this long.
constexpr Duration kModuleOrderLife = 5s;

// Only the guest's hosts know its seed, and a ticket is of no use to another host.
Bytes module_ticket(const GuestSpec& spec, const std::string& host) {
  return keyed_hash(spec.seed, "module ticket of " + host);
}

}  // namespace

HostModules::HostModules(const Context& context, Uplink& uplink, Shelf shelf,
                         const Placements& placements)
    : context_(context),
      uplink_(uplink),
      shelf_(std::move(shelf)),
      placements_(placements),
      fetcher_(context, std::bind_front(&HostModules::locate, this),
               std::bind_front(&HostModules::own_tickets, this)),
      server_(context.loop, shelf_.read, std::bind_front(&HostModules::may_have, this)) {}

// The leader knows which hosts are up, so its answer is awaited at first. Seats can do without it.
std::vector<ModuleSource> HostModules::locate(const std::string& hash, bool is_retry) {
  uplink_.send(ModuleReport{hash, ModuleReport::State::kWanted});
  std::vector<ModuleSource> sources;
  if (!uplink_.hears_leader() || is_retry) {
    for (const Member& peer : shelf_.peers(hash)) sources.push_back(ModuleSource::of(peer));
  }
  return sources;
}

void HostModules::on_order(const ModuleOrder& order) {
  const std::string& hash = order.module;
  std::visit(Overloaded{[&](const ModuleOrder::Store&) { store(hash); },
                        [&](ModuleOrder::FetchFrom from) {
                          for (ModuleSource& source : from.sources) {
                            if (source.role == Role::kController)
                              source.address = uplink_.leader_address();
                          }
                          fetcher_.suggest(hash, from.sources);
                        },
                        [&](const ModuleOrder::Take& take) { fetcher_.supply(hash, take.content); },
                        [&](const ModuleOrder::GiveTo& to) { allow(to.host, hash); },
                        [&](const ModuleOrder::Drop&) {
                          // It knows nothing of the guests that its successor has listed.
                          if (!uplink_.is_leader_deposed()) to_drop_.insert(hash);
                        }},
             order.action);
}

void HostModules::store(const std::string& hash) {
  to_drop_.erase(hash);
  const auto [at, is_new] = storing_.try_emplace(hash);
  Storing& storing = at->second;
  if (is_new) storing.abandoned = context_.loop.make_timer([this, at = at] { storing_.erase(at); });
  storing.abandoned->set(context_.loop.now() + kModuleOrderLife);
  if (!is_new) return;
  const auto confirm = [this, hash](const SharedBytes&) {
    uplink_.send(ModuleReport{hash, ModuleReport::State::kStored});
    storing_.erase(hash);
  };
  shelf_.store(hash, storing.lifetime.guard(confirm), storing.lifetime.observe());
}

bool HostModules::may_drop(const std::string& hash) {
  if (storing_.contains(hash) || !uplink_.hears_leader()) return false;
  if (to_drop_.erase(hash) > 0) return true;
  uplink_.send(ModuleReport{hash, ModuleReport::State::kUnused});
  return false;
}

void HostModules::report_starved(const std::string& origin) {
  uplink_.send(ModuleReport{origin, ModuleReport::State::kStarved});
}

void HostModules::allow(const HostId& host, const std::string& hash) {
  const RealTime now = context_.loop.now();
  std::erase_if(allowed_until_, [&](const auto& entry) { return entry.second <= now; });
  allowed_until_[{host, hash}] = now + kModuleOrderLife;
}

std::vector<Bytes> HostModules::own_tickets() const {
  std::vector<Bytes> tickets;
  for (const auto& [key, placement] : placements_) {
    if (placement.config) tickets.push_back(module_ticket(placement.config->spec, uplink_.id()));
  }
  return tickets;
}

// A seat that is cut off from the controllers serves on, and must supply its guest's learners. It
// may have loaded an upgrade's module from the log alone, so that no config here names that.
bool HostModules::shares_a_guest(const HostId& host, const ModuleRequest& request) const {
  bool is_named = false, shares_any = false;
  for (const auto& [key, placement] : placements_) {
    if (!placement.config) continue;
    const ReplicaConfig& config = *placement.config;
    const bool names_it = std::ranges::count(modules_of(config.spec), request.module) > 0 ||
                          config.spec.origin == request.module;
    const bool is_shared =
        std::ranges::count(config.seats, host) > 0 ||
        std::ranges::count(request.tickets, module_ticket(config.spec, host.value)) > 0;
    if (names_it && is_shared) return true;
    is_named |= names_it;
    shares_any |= is_shared;
  }
  return shares_any && !is_named && !uplink_.hears_leader();
}

bool HostModules::may_have(const HostId& host, const ModuleRequest& request) {
  const RealTime now = context_.loop.now();
  const auto found = allowed_until_.find({host, request.module});
  if (found == allowed_until_.end() || found->second <= now) return shares_a_guest(host, request);
  found->second = now + kModuleOrderLife;
  return true;
}

}  // namespace tercet::cluster
