// The files in this folder's subfolders. They are compiled in, so the program is all there is to
// install.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace tercet::assets {

// `path` is such as "page/index.html".
std::optional<ByteView> find(ByteView path);

}  // namespace tercet::assets
