#include "guest/translator/fusion_table.h"

#include "common/base/check.h"

namespace tercet::wasm {

void FusionTable::add(std::span<const Handler> handlers) {
  size_t run = 1;
  for (const Handler step : handlers.subspan(1)) {
    const Kind kind = kinds_.try_emplace(step, kinds_.size() + 1).first->second;
    TERCET_CHECK(kind < kKinds && runs_.size() < UINT16_MAX);
    if (runs_[run].row == 0) {
      runs_[run].row = rows_.size();
      rows_.emplace_back();
    }
    uint16_t& longer = rows_[runs_[run].row][kind];
    if (longer == 0) {
      longer = runs_.size();
      runs_.emplace_back();
    }
    run = longer;
  }
  runs_[run].fused = handlers.front();
  first_steps_.emplace_back(handlers[0], handlers[1]);
}

}  // namespace tercet::wasm
