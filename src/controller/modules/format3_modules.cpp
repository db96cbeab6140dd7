#include "controller/modules/format3_modules.h"

#include <set>

#include "cluster/membership/module_download.h"
#include "cluster/records/keys.h"
#include "common/runtime/offload.h"
#include "controller/policy/timings.h"
#include "controller/state/fair_share.h"

namespace tercet::controller {
namespace {

using namespace cluster;

constexpr uint64_t kMaxStoredBytes = 1536 << 20;
static_assert(is_fair_share(kUsualExportedState + kMaxModuleSize,
                            kUsualExportedState + kMaxModuleSize, kMaxStoredBytes),
              "an empty etcd must take the largest backup");

}  // namespace

EtcdModules::EtcdModules(const Context& context, const Mirror& mirror, CommitChain& chain,
                         const ClusterState& state, Store::Revision term)
    : context_(context), chain_(chain), state_(state), term_(term) {
  for (const Store::Item& item : mirror.under(keys::kModules)) {
    // One whose record is damaged is never swept, and is stored again when it is next deployed.
    if (const auto record = context.read<ModuleRecord>(item).if_sound()) {
      modules_[item.key.substr(keys::kModules.size())] = {*record, context.loop.now()};
    }
  }
}

// A module counts for each tenant whose guests use it, or else for the last that deployed it.
EtcdModules::Usage EtcdModules::usage_of(const std::string& tenant) const {
  std::set<std::string> used;
  for (const auto& [id, guest] : state_.guests()) {
    if (guest.record.spec.tenant != tenant) continue;
    if (guest.needs_origin()) used.insert(guest.record.spec.origin);
    for (std::string& module : modules_of(guest.record.spec)) used.insert(std::move(module));
  }
  Usage usage;
  for (const auto& [hash, module] : modules_) {
    const bool left_behind = module.record.tenant == tenant && !state_.uses_module(hash);
    usage.all += module.record.size;
    if (left_behind || used.contains(hash)) usage.own += module.record.size;
  }
  for (const Deletion& deletion : deletions_) {
    usage.all += deletion.record.size;
    if (deletion.record.tenant == tenant) usage.own += deletion.record.size;
  }
  return usage;
}

void EtcdModules::put(const std::string& tenant, const PackedModule& packed, Done<> done) {
  if (modules_.contains(packed.hash)) return write(tenant, packed, std::move(done));
  const Usage usage = usage_of(tenant);
  const uint64_t size = packed.stored.size();
  if (is_fair_share(usage.own + size, usage.all + size, kMaxStoredBytes)) {
    return write(tenant, packed, std::move(done));
  }
  done(refuse(Refusal::Kind::kNoRoom,
              "your modules and restored states would take {} MiB, which is over your share of "
              "etcd. Each counts for {} s after its last use: try again then, or stop guests",
              (usage.own + size) >> 20,
              (timings::kModuleRetention + timings::kCompactedAfter) / 1s));
}

void EtcdModules::put_back(const std::string& tenant, const PackedModule& packed, Done<> done) {
  if (modules_.contains(packed.hash) ||
      usage_of(tenant).all + packed.stored.size() <= kMaxStoredBytes) {
    return write(tenant, packed, std::move(done));
  }
  done(refuse(Refusal::Kind::kNoRoom,
              "etcd has no room for its module: stop another guest, and repeat this in {} s",
              (timings::kModuleRetention + timings::kCompactedAfter) / 1s));
}

void EtcdModules::write(const std::string& tenant, const PackedModule& packed, Done<> done) {
  const std::string& hash = packed.hash;
  Module& module = modules_[hash];
  module.wanted_at = context_.loop.now();
  module.record.tenant = tenant;
  if (module.record.complete) return done({});
  module.waiting.push_back(std::move(done));
  if (module.waiting.size() > 1) return;

  module.record.size = packed.stored.size();
  chain_.append({{keys::kModules + hash, print_record(module.record)}});
  chain_.when_committed([this, packed](const Outcome<>& outcome) {
    outcome ? write_chunk(packed, 0) : finish(packed.hash, outcome);
  });
}

bool EtcdModules::has(const std::string& hash) {
  const auto found = modules_.find(hash);
  if (found == modules_.end()) return false;
  found->second.wanted_at = context_.loop.now();
  return found->second.record.complete;
}

bool EtcdModules::contains(const std::string& hash) const {
  const auto found = modules_.find(hash);
  return found != modules_.end() && found->second.record.complete;
}

std::string EtcdModules::next_after(const std::string& hash) const {
  if (modules_.empty()) return {};
  const auto next = modules_.upper_bound(hash);
  return (next == modules_.end() ? modules_.begin() : next)->first;
}

void EtcdModules::remove(const std::string& hash) {
  if (contains(hash)) erase(hash, modules_.extract(hash).mapped().record);
}

// Chunks go beside the chain, so that no failover queues behind a large module.
void EtcdModules::write_chunk(const PackedModule& packed, size_t number) {
  const std::string& hash = packed.hash;
  if (number == count_chunks(packed.stored.size())) {
    ModuleRecord& record = modules_.at(hash).record;
    record.complete = true;
    chain_.append({{keys::kModules + hash, print_record(record)}});
    free_off_loop(context_.loop, std::make_shared<SharedBytes>(packed.stored));
    return finish(hash, {});
  }
  const auto next = [this, packed, number](const Result<Store::Outcome>& outcome) {
    if (outcome && outcome->committed) return write_chunk(packed, number + 1);
    finish(packed.hash,
           refuse(Refusal::Kind::kUnavailable, "etcd did not take the module ({}): try again",
                  outcome ? "the leader has changed" : outcome.error().message));
  };
  context_.store.commit({{{keys::kLeader, term_}},
                         {{keys::chunk(hash, number),
                           Bytes(packed.stored.view().substr(number * kChunkSize, kChunkSize))}}},
                        lifetime_.guard(next));
}

void EtcdModules::finish(const std::string& hash, const Outcome<>& outcome) {
  Module& module = modules_.at(hash);
  module.wanted_at = context_.loop.now();
  for (const Done<>& done : std::exchange(module.waiting, {})) done(outcome);
}

// A large one has more chunks than a transaction takes. The record is the first to change and
// the last to go, so a leader that is lost meanwhile leaves nothing false and nothing forgotten.
void EtcdModules::erase(const std::string& hash, ModuleRecord record) {
  constexpr size_t kChunksAtOnce = 96;
  record.complete = false;
  std::vector<Store::Write> writes;
  for (size_t number = 0; number < count_chunks(record.size); ++number) {
    if (writes.size() == kChunksAtOnce) {
      writes.push_back({keys::kModules + hash, print_record(record)});
      chain_.append(std::exchange(writes, {}));
    }
    writes.push_back({keys::chunk(hash, number), std::nullopt});
  }
  writes.push_back({keys::kModules + hash, std::nullopt});
  chain_.append(std::move(writes));
}

void EtcdModules::tick() {
  const RealTime now = context_.loop.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + timings::kModuleSweep;
  while (!deletions_.empty() && deletions_.front().compacted_by <= now) deletions_.pop_front();
  for (auto next = modules_.begin(); next != modules_.end();) {
    const auto at = next++;
    auto& [hash, module] = *at;
    if (state_.uses_module(hash) || !module.waiting.empty()) module.wanted_at = now;
    if (now - module.wanted_at < timings::kModuleRetention) continue;

    erase(hash, module.record);
    deletions_.push_back({module.record, now + timings::kCompactedAfter});
    modules_.erase(at);
  }
}

}  // namespace tercet::controller
