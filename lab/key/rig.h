// All that the key attack needs of a cluster. `tercet leak` gives it real processes, and the
// simulator its own, so both run the very same attack.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/base/time.h"

namespace tercet::key {

// Every guest runs guests/spy.
enum class SpyRole {
  kGauge,      // One copy with no schedule, which shows how fast its host is.
  kReceiver,   // It has only settings that a tenant may choose.
  kBystander,  // An honest tenant's, so that the receiver does not set the cluster's deadline
               // alone.
  kSender,     // On another gateway. It is spared the schedule, so that it is never slowed.
  kSecondSender,
};
constexpr size_t kRoles = 5;

// Slow code takes more real time than the instruction clock charges. Cache misses need CYCLE_MIB.
enum class Computation { kSlowCode, kCacheMisses };

inline std::string path_for(Computation work, size_t amount) {
  return fmt::format("/{}/{}", work == Computation::kSlowCode ? "slow" : "miss", amount);
}

// The setting with which a receiver rests within every 6 ms of its work. Without it the schedule
// would make time for that work after one slip, and the receiver would hear no more.
inline std::string rests_for(Computation work, uint32_t mips) {
  const uint32_t thousands_of_instructions = work == Computation::kSlowCode ? 100 : 1;  // At most.
  return fmt::format("REST_EVERY={}", std::max(1u, 6 * mips / thousands_of_instructions));
}

struct SpyDeployment {
  SpyRole role;
  std::string tenant;
  std::vector<std::string> hosts;  // To name them stands in for a tenant's luck in placement.
  uint32_t mips = 0;
};

struct TimedReply {
  RealTime received;
  Duration taken{};  // The guest's clock when it took the request,
  Duration spent{};  // and how much later it answered.
};

class Rig {
 public:
  // Empty if the request was refused or timed out.
  using OnReply = std::function<void(const std::optional<TimedReply>&)>;

  virtual ~Rig() = default;

  virtual RealTime now() = 0;
  // Replies are handled only in here.
  virtual Result<> wait_until(RealTime time) = 0;

  // Stops the guest that had the role, and returns when the new one serves.
  virtual Result<> deploy(const SpyDeployment& deployment) = 0;
  virtual void stop(SpyRole role) = 0;
  virtual void ask(SpyRole role, const std::string& path, OnReply on_reply) = 0;

  // What the operator sees of the present receiver. A tenant would infer a move from the silence.
  struct Standing {
    std::vector<std::string> seats;
    uint64_t slips = 0;
  };
  virtual Standing look_at_receiver() = 0;
};

}  // namespace tercet::key
