#include "node/core/metrics.h"

#include <prometheus/text_serializer.h>

#include <cmath>

#include <filesystem>

namespace tercet::node {

void Metrics::counter(const std::string& name, const char* help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value = value;
}

void Metrics::gauge(const std::string& name, const char* help, double value, Labels labels) {
  add(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = value;
}

void Metrics::histogram(const std::string& name, const char* help, const Latencies& latencies) {
  auto& histogram = add(name, help, prometheus::MetricType::Histogram, {}).histogram;
  histogram.sample_sum = to_seconds(latencies.sum);
  for (size_t at = 0; at < latencies.counts.size(); ++at) {
    histogram.sample_count += latencies.counts[at];
    histogram.bucket.push_back({histogram.sample_count, at < kLatencyBounds.size()
                                                            ? to_seconds(kLatencyBounds[at])
                                                            : INFINITY});
  }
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

void measure_disk(Metrics& metrics, const std::string& folder) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(folder, error);
  if (error) return;
  metrics.gauge("tercet_disk_free_bytes", "The room that is left for its data.", space.available);
  metrics.gauge("tercet_disk_size_bytes", "The size of its data's file system.", space.capacity);
}

}  // namespace tercet::node
