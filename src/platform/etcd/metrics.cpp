#include "platform/etcd/metrics.h"

#include <fmt/format.h>

#include <charconv>

namespace tercet::etcd {

std::optional<double> read_metric(ByteView page, ByteView name) {
  const std::string label = fmt::format("\n{} ", name);
  const size_t at = page.find(label);
  if (at == ByteView::npos) return std::nullopt;
  double value = 0;
  std::from_chars(page.data() + at + label.size(), page.end(), value);
  return value;
}

}  // namespace tercet::etcd
