#include "tools/solo/profiler.h"

#include <algorithm>

namespace tercet::solo {
namespace {

// The gaps between samples are random, or they could fall into step with a loop.
constexpr uint64_t kLongestGap = 4'000;
constexpr size_t kMostCalls = 256;
constexpr uint32_t kHost = UINT32_MAX;

}  // namespace

// NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): the same requests should give the same profile.
Profiler::Profiler(replica::Replica& replica) : replica_(replica) {}

void Profiler::run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs) {
  const uint64_t end = replica_.instructions() + budget;
  for (bool has_reached = false; !has_reached && replica_.instructions() < end;) {
    if (is_starting_ && requests_ > 0 && replica_.lifecycle() == Lifecycle::kReady)
      leave_out_start();
    const uint64_t slice = due_ - std::min(due_, replica_.instructions());
    has_reached = replica_.run(horizon, slice, outputs);
    attribute(replica_.take_sample(kMostCalls));
  }
}

// A sample stands for the whole gap before it. The stop may have passed several.
void Profiler::attribute(std::vector<uint32_t> calls) {
  const uint64_t before = attributed_;
  for (; due_ <= replica_.instructions(); due_ += 1 + random_() % kLongestGap) attributed_ = due_;
  const uint64_t weight = attributed_ - before;
  if (weight == 0) return;

  if (calls.empty()) calls.push_back(kHost);
  tallies_[calls.front()].own += weight;
  // A function that calls itself is on the stack many times, and counts once.
  std::ranges::sort(calls);
  calls.erase(std::ranges::unique(calls).begin(), calls.end());
  for (const uint32_t function : calls) tallies_[function].total += weight;
}

void Profiler::leave_out_start() {
  is_starting_ = false;
  began_ = attributed_ = replica_.instructions();
  tallies_.clear();
}

Profile Profiler::profile() const {
  Profile profile{requests_, replica_.instructions() - began_, began_};
  for (const auto& [function, tally] : tallies_) {
    profile.functions.push_back(
        {function == kHost ? "(Tercet)" : replica_.name_of(function), tally.own, tally.total});
  }
  std::ranges::stable_sort(profile.functions, std::greater(), &Profile::Function::own);
  return profile;
}

}  // namespace tercet::solo
