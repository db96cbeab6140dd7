#include "controller/modules/module_store.h"

#include "cluster/records/keys.h"
#include "common/base/format_rules.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::controller {
namespace {

constexpr Duration kMoveRetryGap = 500ms;

}  // namespace

ModuleStore::ModuleStore(const cluster::Context& context, const cluster::Mirror& mirror,
                         FailureDetector& detector, CommitChain& chain, const ClusterState& state,
                         Store::Revision term)
    : context_(context),
      state_(state),
      etcd_(context, mirror, chain, state, term),
      courier_(context, detector, state, [&mirror](const std::string& hash) {
        return mirror.get(cluster::keys::kModules + hash).value.has_value();
      }) {}

bool ModuleStore::are_on_hosts() const {
  return format_rules::keeps_modules_on_hosts(state_.format());
}

void ModuleStore::put(const std::string& tenant, SharedBytes wasm, const Lifetime& asker,
                      Done<std::string> done) {
  const auto keep = [this, tenant, &asker,
                     done = std::move(done)](const cluster::PackedModule& packed) {
    const auto answer = [hash = packed.hash, done](const Outcome<>& kept) {
      done(kept.map([&] { return hash; }));
    };
    are_on_hosts() ? answer(courier_.hold(tenant, packed, asker))
                   : etcd_.put(tenant, packed, asker.guard(answer));
  };
  const auto pack = are_on_hosts() ? cluster::hash_module : cluster::pack_module;
  offload(
      context_.loop, Lane::kBulk, [pack, wasm = std::move(wasm)] { return pack(wasm); },
      asker.guard(keep));
}

bool ModuleStore::has(const std::string& hash) {
  return etcd_.has(hash) || (are_on_hosts() && !state_.guests_naming(hash).empty());
}

void ModuleStore::tick() {
  etcd_.tick();
  courier_.tick();
  if (are_on_hosts() && !move_) move_one_out();
}

// The seats of all of its guests. None while it must stay in etcd.
std::vector<HostId> ModuleStore::seats_to_move_to(const std::string& hash) const {
  if (!state_.quarantined().empty() || !state_.uses_module(hash) || courier_.is_awaited(hash))
    return {};
  std::set<HostId> seats;
  for (const GuestId id : state_.guests_naming(hash)) {
    const Assignment& assignment = state_.find(id)->assignment();
    if (!format_rules::keeps_modules_on_hosts(assignment.format)) return {};
    for (const Member& seat : assignment.seats) seats.insert(seat.host);
  }
  return {seats.begin(), seats.end()};
}

// Every seat first checks its copy, for etcd's may be the last that is sound.
void ModuleStore::move_one_out() {
  if (context_.loop.now() < next_move_) return;
  last_moved_ = etcd_.next_after(last_moved_);
  if (!etcd_.contains(last_moved_)) return;
  next_move_ = context_.loop.now() + kMoveRetryGap;
  const std::vector<HostId> seats = seats_to_move_to(last_moved_);
  if (seats.empty()) return;
  courier_.deliver({{last_moved_}, seats, seats.size()}, move_.emplace(),
                   [this, seats](const Outcome<>& stored) {
                     move_.reset();
                     if (!stored || seats_to_move_to(last_moved_) != seats) return;
                     TERCET_PROBE("modules: one was moved out of etcd");
                     etcd_.remove(last_moved_);
                     next_move_ = {};
                   });
}

}  // namespace tercet::controller
