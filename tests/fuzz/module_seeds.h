// Where mutation starts.
#pragma once

#include <vector>

#include "common/base/bytes.h"

namespace tercet::fuzz {

// Small guests that between them use every section, and call every function of the host.
const std::vector<Bytes>& seed_modules();

struct Section {
  char id;
  Bytes contents;
};

// Sections as the proposals extend them.
const std::vector<Section>& seed_sections();

}  // namespace tercet::fuzz
