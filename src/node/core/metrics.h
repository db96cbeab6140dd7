// One scrape's worth of Prometheus metrics. They are gathered when asked for, from counters that
// the parts keep anyway, so a request pays nothing for them.
#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <vector>

#include "common/model/latency.h"

namespace tercet::node {

class Metrics {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void counter(const std::string& name, const char* help, double value, Labels labels = {});
  void gauge(const std::string& name, const char* help, double value, Labels labels = {});
  void histogram(const std::string& name, const char* help, const Latencies& latencies);

  std::string print() &&;

 private:
  prometheus::ClientMetric& add(const std::string& name, const char* help,
                                prometheus::MetricType type, Labels labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

// The size of the file system that holds `folder`, and the room that is left on it.
void measure_disk(Metrics& metrics, const std::string& folder);

}  // namespace tercet::node
