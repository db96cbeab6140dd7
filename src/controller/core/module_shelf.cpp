#include "controller/core/module_shelf.h"

#include "cluster/membership/keys.h"
#include "cluster/membership/module_fetcher.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// Longer than a start may wait for room.
constexpr Duration kKeptUnused = 20s;
constexpr Duration kSweepPeriod = 2s;
// etcd takes no more writes at 2 GiB, and keeps what was deleted until its next compaction. So a
// tenant must be able neither to fill it nor to churn through it.
constexpr uint64_t kMaxBytes = 1 << 30;
constexpr uint64_t kMaxUnusedBytes = 128 << 20;

}  // namespace

ModuleShelf::ModuleShelf(const Context& context, const Mirror& mirror, CommitChain& chain,
                         const Ledger& ledger, Store::Revision term)
    : context_(context), chain_(chain), ledger_(ledger), term_(term) {
  for (const Store::Item& item : mirror.under(keys::kModules)) {
    if (const auto record = context.read<ModuleRecord>(item)) {
      modules_[item.key.substr(keys::kModules.size())] = {*record, context.loop.now()};
    }
  }
}

Outcome<> ModuleShelf::check_room(uint64_t size) const {
  uint64_t all = size, unused = size;
  for (const auto& [hash, module] : modules_) {
    all += module.record.size;
    if (!ledger_.uses_module(hash)) unused += module.record.size;
  }
  if (unused > kMaxUnusedBytes) {
    return refuse(Refusal::Kind::kNoRoom, "too many modules came and went: try again in {} s",
                  kKeptUnused / 1s);
  }
  if (all > kMaxBytes) {
    return refuse(
        Refusal::Kind::kNoRoom,
        "the modules would take more than {} MiB of etcd: stop guests, or make modules smaller",
        kMaxBytes >> 20);
  }
  return {};
}

void ModuleShelf::put(const std::string& hash, std::shared_ptr<const Bytes> wasm, Done<> done) {
  if (!modules_.contains(hash)) {
    if (const Outcome<> fits = check_room(wasm->size()); !fits) return done(fits);
  }
  Module& module = modules_[hash];
  module.wanted_at = context_.loop.now();
  if (module.record.complete) return done({});
  module.waiting.push_back(std::move(done));
  if (module.waiting.size() > 1) return;

  module.record.size = wasm->size();
  chain_.append({{keys::kModules + hash, print_record(module.record)}});
  chain_.when_committed([this, hash, wasm](const Outcome<>& outcome) {
    outcome ? write_chunk(hash, wasm, 0) : finish(hash, outcome);
  });
}

// Chunks go beside the chain, so that no failover queues behind a large module.
void ModuleShelf::write_chunk(const std::string& hash, std::shared_ptr<const Bytes> wasm,
                              size_t number) {
  if (number == count_chunks(wasm->size())) {
    ModuleRecord& record = modules_.at(hash).record;
    record.complete = true;
    chain_.append({{keys::kModules + hash, print_record(record)}});
    return finish(hash, {});
  }
  const auto next = [this, hash, wasm, number](const Result<Store::Outcome>& outcome) {
    if (outcome && outcome->committed) return write_chunk(hash, wasm, number + 1);
    finish(hash, refuse(Refusal::Kind::kUnavailable, "etcd did not take the module ({}): try again",
                        outcome ? "the leader has changed" : outcome.error().message));
  };
  context_.store.commit(
      {{{keys::kLeader, term_}},
       {{keys::chunk(hash, number), wasm->substr(number * kChunkSize, kChunkSize)}}},
      lifetime_.guard(next));
}

void ModuleShelf::finish(const std::string& hash, const Outcome<>& outcome) {
  Module& module = modules_.at(hash);
  module.wanted_at = context_.loop.now();
  for (const Done<>& done : std::exchange(module.waiting, {})) done(outcome);
}

void ModuleShelf::tick() {
  const RealTime now = context_.loop.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + kSweepPeriod;
  for (auto next = modules_.begin(); next != modules_.end();) {
    const auto at = next++;
    auto& [hash, module] = *at;
    if (ledger_.uses_module(hash) || !module.waiting.empty()) module.wanted_at = now;
    if (now - module.wanted_at < kKeptUnused) continue;

    std::vector<Store::Write> deletions{{keys::kModules + hash, std::nullopt}};
    for (size_t number = 0; number < count_chunks(module.record.size); ++number) {
      deletions.push_back({keys::chunk(hash, number), std::nullopt});
    }
    chain_.append(std::move(deletions));
    modules_.erase(at);
  }
}

}  // namespace tercet::controller
