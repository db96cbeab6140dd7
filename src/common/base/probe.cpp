#include "common/base/probe.h"

namespace tercet {
namespace {

std::map<std::string, std::atomic<uint64_t>>& probes() {
  static std::map<std::string, std::atomic<uint64_t>> all;
  return all;
}

}  // namespace

std::atomic<uint64_t>& detail::register_probe(const char* name) { return probes()[name]; }

std::map<std::string, uint64_t> probe_counts() { return {probes().begin(), probes().end()}; }

uint64_t probe_count(const std::string& name) { return probes().at(name); }

}  // namespace tercet
