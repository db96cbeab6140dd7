#include "node/assets/assets.h"

#include <utility>

namespace tercet::assets {
namespace {

constexpr std::pair<ByteView, ByteView> kFiles[] = {
#include "files.inc"
};

}  // namespace

std::optional<ByteView> find(ByteView path) {
  for (const auto& [name, contents] : kFiles) {
    if (name == path) return contents;
  }
  return std::nullopt;
}

}  // namespace tercet::assets
