// What a member says of itself at /metrics.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace tercet::etcd {

// The value of a metric that has no labels. Empty if `page` lacks it.
std::optional<double> read_metric(ByteView page, ByteView name);

}  // namespace tercet::etcd
