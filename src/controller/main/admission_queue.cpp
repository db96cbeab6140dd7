#include "controller/main/admission_queue.h"

#include <utility>

namespace tercet::controller {
namespace {

// The operator's wait their turn. Refused, each would come back at once with its whole module.
constexpr size_t kMaxOperatorWaiting = 768;  // Fewer than the admin port has connections.
constexpr size_t kMaxOperatorBytes = 256 << 20;
constexpr size_t kMaxTenantDeployments = 2;

size_t most_running(const AdmissionQueue::Tenant& tenant) {
  return tenant ? 1 : AdmissionQueue::kMaxRunning - 1;
}

}  // namespace

bool AdmissionQueue::has_room(const Tenant& tenant, size_t bytes) const {
  const auto found = lines_.find(tenant);
  if (found == lines_.end()) return true;
  const Line& line = found->second;
  if (tenant) return line.running + line.waiting.size() < kMaxTenantDeployments;
  return line.waiting.size() < kMaxOperatorWaiting &&
         line.waiting_bytes + bytes <= kMaxOperatorBytes;
}

void AdmissionQueue::add(const Tenant& tenant, size_t bytes, Task start) {
  Line& line = lines_.try_emplace(tenant, Line{.ticket = ++tickets_}).first->second;
  line.waiting.push_back({bytes, std::move(start)});
  line.waiting_bytes += bytes;
  start_next();
}

void AdmissionQueue::finish(const Tenant& tenant) {
  Line& line = lines_.at(tenant);
  --running_;
  --line.running;
  line.ticket = ++tickets_;
  if (line.running == 0 && line.waiting.empty()) lines_.erase(tenant);
  start_next();
}

void AdmissionQueue::start_next() {
  const auto rank = [](const Line& line) { return std::pair(line.running, line.ticket); };
  while (running_ < kMaxRunning) {
    Line* next = nullptr;
    for (auto& [tenant, line] : lines_) {
      if (line.waiting.empty() || line.running == most_running(tenant)) continue;
      if (!next || rank(line) < rank(*next)) next = &line;
    }
    if (!next) return;

    const Waiting first = std::move(next->waiting.front());
    next->waiting.pop_front();
    next->waiting_bytes -= first.bytes;
    ++next->running;
    ++running_;
    first.start();
  }
}

}  // namespace tercet::controller
