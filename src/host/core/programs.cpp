#include "host/core/programs.h"

#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::host {

void Programs::get(const std::string& hash, const Lifetime& asker, Ready ready) {
  ready = asker.guard(std::move(ready));
  std::erase_if(loaded_, [](const auto& item) { return item.second.expired(); });
  if (SharedProgram program = loaded_[hash].lock()) {
    return loop_.defer([ready = std::move(ready), program] { ready(program); });
  }
  // Each asks anew: an earlier fetch was given up if its asker left meanwhile.
  waiting_[hash].ready.push_back(std::move(ready));
  fetch_(hash, lifetime_.guard([this, hash](Bytes wasm) { translate(hash, std::move(wasm)); }),
         asker.observe());
}

protocol::Work Programs::work_on(const std::string& hash) const {
  const auto found = waiting_.find(hash);
  if (found != waiting_.end() && found->second.translation) {
    return {found->second.size, found->second.translation->used()};
  }
  return {.bytes_fetched = bytes_fetched_ ? bytes_fetched_(hash) : 0};
}

bool Programs::is_in_use(const std::string& hash) const {
  const auto loaded = loaded_.find(hash);
  return waiting_.contains(hash) || (loaded != loaded_.end() && !loaded->second.expired());
}

void Programs::translate(const std::string& hash, Bytes wasm) {
  const auto wanted = waiting_.find(hash);
  if (wanted == waiting_.end() || wanted->second.translation) return;
  wanted->second.size = wasm.size();
  wanted->second.translation = loop_.make_cpu_meter();
  offload(
      *wanted->second.translation, Lane::kBulk,
      [wasm = std::move(wasm)] {
        TERCET_PROBE("host: loaded a module");
        return replica::load_program(wasm);
      },
      lifetime_.guard([this, hash](Result<SharedProgram> program) {
        if (program) loaded_[hash] = *program;
        const auto waiting = waiting_.extract(hash);
        for (const Ready& ready : waiting.mapped().ready) ready(program);
      }));
}

}  // namespace tercet::host
