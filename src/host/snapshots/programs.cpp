#include "host/snapshots/programs.h"

#include <algorithm>

#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::host {

void Programs::get(const std::string& hash, const Lifetime& asker, Ready ready) {
  ready = asker.guard(std::move(ready));
  Module& module = modules_[hash];
  if (module.program) {
    return loop_.defer([ready = std::move(ready), program = module.program] { ready(program); });
  }
  module.waiting.push_back({std::move(ready), asker.observe()});
  module.is_fetched() ? start_translations() : fetch(hash);
}

// It is sought until sweep() finds that nobody needs it.
void Programs::fetch(const std::string& hash) {
  const auto take = [this, hash](SharedBytes wasm) {
    const auto found = modules_.find(hash);
    if (found == modules_.end() || found->second.is_fetched()) return;
    Module& module = found->second;
    module.size = wasm.size();
    module.wasm = std::move(wasm);
    module.ticket = ++tickets_;
    module.size < kLargeModule ? translate(hash) : start_translations();
  };
  fetch_(hash, lifetime_.guard(take), modules_.at(hash).lifetime.observe());
}

void Programs::start_translations() {
  const auto rank = [](const auto& entry) {
    const Module& module = entry.second;
    return std::tuple(!module.wasm, module.ticket);
  };
  const auto is_running = [](const auto& entry) {
    return entry.second.translation && entry.second.size >= kLargeModule;
  };
  for (size_t running = std::ranges::count_if(modules_, is_running); running < kLargeAtOnce;
       ++running) {
    const auto next = std::ranges::min_element(modules_, {}, rank);
    if (next == modules_.end() || !next->second.wasm) return;
    translate(next->first);
  }
}

void Programs::translate(const std::string& hash) {
  Module& module = modules_.at(hash);
  module.translation = loop_.make_cpu_meter();
  const SharedBytes observed = on_loaded_ ? *module.wasm : SharedBytes();
  offload(
      *module.translation, Lane::kBulk,
      [wasm = *std::exchange(module.wasm, std::nullopt)]() mutable {
        TERCET_PROBE("host: loaded a module");
        return replica::load_program(std::exchange(wasm, {}).view());
      },
      lifetime_.guard([this, hash, observed](const Result<SharedProgram>& loaded) {
        if (loaded && on_loaded_) on_loaded_(hash, *loaded, observed);
        when_durable_(hash, lifetime_.guard([this, hash, loaded] { finish(hash, loaded); }));
      }));
}

void Programs::finish(const std::string& hash, const Result<SharedProgram>& program) {
  Module& module = modules_.at(hash);
  const Duration work = std::exchange(module.translation, nullptr)->used();
  for (auto& [other_hash, other] : modules_) {
    if (other.wasm) other.others_work += work;
  }
  module.program = program.value_or(nullptr);
  for (const Waiter& waiter : std::exchange(module.waiting, {})) waiter.ready(program);
  start_translations();
}

void Programs::distrust(const std::string& hash, SharedProgram program) {
  const auto found = modules_.find(hash);
  if (found != modules_.end() && found->second.program == program) {
    found->second.distrusted.emplace_back(std::exchange(found->second.program, nullptr));
  }
  free_off_loop(loop_, std::move(program));
}

// While the last reference is here, no other thread can make a new one.
void Programs::sweep() {
  for (auto next = modules_.begin(); next != modules_.end();) {
    const auto at = next++;
    Module& module = at->second;
    std::erase_if(module.waiting, [](const Waiter& waiter) { return waiter.asker.expired(); });
    std::erase_if(module.distrusted, [](const auto& program) { return program.expired(); });
    if (!module.waiting.empty() || module.translation || module.program.use_count() > 1 ||
        !module.distrusted.empty()) {
      continue;
    }
    free_off_loop(loop_, std::move(module.program));
    modules_.erase(at);
  }
}

SharedProgram Programs::find(const std::string& hash) const {
  const auto found = modules_.find(hash);
  return found == modules_.end() ? nullptr : found->second.program;
}

// One that waits for its turn has not stalled while those ahead of it get on.
protocol::Work Programs::work_on(const std::string& hash) const {
  const auto found = modules_.find(hash);
  if (found == modules_.end() || !(found->second.wasm || found->second.translation)) {
    return {.bytes_fetched = bytes_fetched_ ? bytes_fetched_(hash) : 0};
  }
  const Module& module = found->second;
  if (module.translation) return {module.size, module.others_work + module.translation->used()};
  protocol::Work work{module.size, module.others_work};
  for (const auto& [other_hash, other] : modules_) {
    if (other.translation) work.cpu_time += other.translation->used();
  }
  return work;
}

size_t Programs::count_loaded() const {
  return std::ranges::count_if(modules_, [](const auto& entry) { return !!entry.second.program; });
}

}  // namespace tercet::host
