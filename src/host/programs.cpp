#include "host/programs.h"

#include "runtime/offload.h"

namespace tercet::host {

void Programs::get(const std::string& hash, Ready ready) {
  std::erase_if(loaded_, [](const auto& item) { return item.second.expired(); });
  if (SharedProgram program = loaded_[hash].lock()) {
    return loop_.defer([ready = std::move(ready), program] { ready(program); });
  }
  // Each asks anew: an earlier fetch was given up if its guest left meanwhile.
  waiting_[hash].ready.push_back(std::move(ready));
  fetch_(hash, lifetime_.guard([this, hash](Bytes wasm) { translate(hash, std::move(wasm)); }));
}

void Programs::translate(const std::string& hash, Bytes wasm) {
  const auto wanted = waiting_.find(hash);
  if (wanted == waiting_.end() || std::exchange(wanted->second.translating, true)) return;
  offload(
      loop_, Lane::kBulk, [wasm = std::move(wasm)] { return replica::load_program(wasm); },
      lifetime_.guard([this, hash](Result<SharedProgram> program) {
        if (program) loaded_[hash] = *program;
        const auto waiting = waiting_.extract(hash);
        for (const Ready& ready : waiting.mapped().ready) ready(program);
      }));
}

}  // namespace tercet::host
