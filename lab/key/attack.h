// Sends a key through shared hosts, in the ticks on which slips fall. See docs/timing.md.
//
// The receiver computes just enough to be always late on its slowest host. One late seat is no
// slip. But now a sender on one of the other two decides alone in which tick the next slip falls.
// The attack gauges the hosts, tries recipes on throwaway tenants, and only then begins with a
// fresh one.
#pragma once

#include "common/base/fields.h"
#include "lab/key/rig.h"

namespace tercet::key {

struct AttackPlan {
  std::vector<std::string> seats;  // The receiver's three hosts.
  // Three more, or four to share two hosts or none. The senders take the first of them, and the
  // placement rule then keeps the receiver off those. So spare hosts belong at the end.
  std::vector<std::string> others;
  // Senders go beside the receiver's fastest replicas. With none shared, it is a control.
  size_t shared_hosts = 1;
  Computation work = Computation::kSlowCode;
  Duration tick = 8ms;
  Duration tuning = 1h;  // After so long it tries no further spans, if some recipe was heard.
  Duration length = 10min;
  std::optional<size_t> enough_bits;  // Of the key, with which it ends sooner.
  uint64_t seed = 0;
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

struct AttackResult {
  std::string recipe;
  double slowest_host = 0;  // Its speed at that work, as a share of the fastest's.
  double tuning_s = 0;
  double seconds = 0;  // These and all below leave the tuning out.
  uint64_t frames = 0;
  uint64_t symbols_heard = 0;
  uint64_t symbols_right = 0;
  uint64_t deployments = 0;
  uint64_t moves = 0;  // Deployments that lost a seat.
  uint64_t slips = 0;  // Their starts aside.
  double bits = 0;
  double best_minute_bits = 0;
  uint64_t key_bits = 0;  // The most of the key's start that the receiver had exactly right.
  uint64_t first_deployment_bits = 0;  // The same, for a tenant that is lucky only once.
  std::optional<double> seconds_to_128_bits;
  std::optional<double> seconds_to_256_bits;

  TERCET_FIELDS(recipe, slowest_host, tuning_s, seconds, frames, symbols_heard, symbols_right,
                deployments, moves, slips, bits, best_minute_bits, key_bits, first_deployment_bits,
                seconds_to_128_bits, seconds_to_256_bits)
};

Result<AttackResult> attack(Rig& rig, const AttackPlan& plan);

// A few indented lines.
std::string describe(const AttackResult& outcome);

}  // namespace tercet::key
