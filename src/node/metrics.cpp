#include "node/metrics.h"

#include <prometheus/text_serializer.h>

namespace tercet::node {

void Metrics::counter(const std::string& name, const char* help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(const std::string& name, const char* help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

prometheus::ClientMetric& Metrics::add(const std::string& name, const char* help,
                                       prometheus::MetricType type, Labels labels) {
  const auto [place, is_new] = families_.try_emplace(name);
  if (is_new) place->second = {name, help, type};
  prometheus::ClientMetric& metric = place->second.metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

std::string Metrics::print() && {
  std::vector<prometheus::MetricFamily> families;
  for (auto& [name, family] : families_) families.push_back(std::move(family));
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace tercet::node
