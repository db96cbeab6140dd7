#include "controller/reconcile/timing_keeper.h"

#include <set>

#include "cluster/records/keys.h"

namespace tercet::controller {

using namespace cluster;

namespace {

constexpr Duration kBetweenLooksForBystanders = 1s;

}  // namespace

// A cluster that measured its deadline under the last release keeps it, until it is given another.
TimingKeeper::TimingKeeper(const Context& context, const Mirror& mirror, CommitChain& chain,
                           const ClusterState& state)
    : context_(context),
      mirror_(mirror),
      chain_(chain),
      state_(state),
      stored_(context.read<DeadlineRecord>(mirror.get(keys::kDeadline)).if_sound()) {
  if (context.deadline) {
    record_.deadline = *context.deadline;
  } else if (stored_ && stored_->samples > 0) {
    record_ = *stored_;
  }
}

void TimingKeeper::tick() {
  if (context_.loop.now() < next_look_) return;
  next_look_ = context_.loop.now() + kBetweenLooksForBystanders;
  record_.bystanders = choose_bystanders();
  if (std::exchange(stored_, record_) != record_)
    chain_.append({{keys::kDeadline, print_record(record_)}});
}

std::vector<BystanderAddress> TimingKeeper::choose_bystanders() const {
  std::set<std::string> taken;  // Machines.
  for (const auto& [id, host] : state_.hosts()) taken.insert(host.machine);
  for (const auto& [id, gateway] : state_.gateways()) taken.insert(gateway.machine);
  for (const Store::Item& item : mirror_.under(keys::kArchivers)) {
    if (const auto archiver = parse_record<ArchiverRecord>(item.value.value()))
      taken.insert(archiver->machine);
  }
  std::vector<BystanderAddress> apart;
  std::vector<BystanderAddress> on_the_disk;
  for (const Store::Item& item : mirror_.under(keys::kControllers)) {
    const auto controller = parse_record<ControllerRecord>(item.value.value());
    if (!controller || controller->bystander.empty()) continue;
    if (controller->has_shared_disk) {
      on_the_disk.push_back({controller->id, controller->bystander});
    } else if (taken.insert(controller->machine).second) {
      apart.push_back({controller->id, controller->bystander});
    }
  }
  return on_the_disk.empty() && apart.size() > 1 ? apart : on_the_disk;
}

}  // namespace tercet::controller
