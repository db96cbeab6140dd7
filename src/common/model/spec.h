// What a tenant deployed. It never changes while the guest lives.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/replication.h"
#include "common/base/time.h"

namespace tercet {

enum class TimingRule : uint8_t {
  kAnchored,  // Healthy replicas propose the gateway's anchor.
  kPaper,     // StopWatch's rule: own time plus a constant, and wait for all three. A control.
  kNone,      // One copy, real arrival times. A control.
};

enum class ReleaseRule : uint8_t {
  kSecondCopy,  // An output leaves when its second identical copy arrives.
  kScheduled,   // And not before the gateway's first tick that is `hold` after its own.
};

struct Timing {
  TimingRule rule = TimingRule::kAnchored;
  ReleaseRule release = ReleaseRule::kSecondCopy;
  Duration tick = 5ms;     // How often inputs are sealed and outputs sent. Whole milliseconds.
  Duration delay = 750us;  // From a batch's sealing to its anchor: slack for a slow network.
  Duration grace = 25ms;   // How far behind a replica may be and still propose the anchor.
  Duration hold = 10ms;    // See ReleaseRule::kScheduled.

  size_t seats() const { return rule == TimingRule::kNone ? 1 : kSeats; }
  TERCET_FIELDS(rule, release, tick, delay, grace, hold)
};

struct GuestSpec {
  static constexpr uint32_t kUsualBandwidthMib = 16;

  GuestId id;
  std::string name;
  std::string tenant;
  std::string module;  // SHA-256 of the WebAssembly file, in hex.
  uint32_t module_size = 0;
  uint64_t program_size = 0;     // The memory that the module takes once it is translated.
  std::vector<std::string> env;  // "KEY=value".
  std::string seed;              // Secret, in hex: keys the guest's randomness and hashes.
  WallTime born;                 // By the controller's calendar: see ClockSetting.
  Timing timing;
  uint32_t mips = 200;  // Million instructions per virtual second.
  uint32_t memory_mib = 128;
  uint32_t rate_limit = 10'000;                 // Requests per second.
  uint32_t bandwidth_mib = kUsualBandwidthMib;  // A second, in and out each.
  uint32_t key_limit = 300'000;                 // How many idempotency keys are remembered,
  Duration key_lifetime = 24h;                  // and for how long.
  std::vector<std::string> allowed_calls;       // Origins that it may call, as "https://host:port".
  std::string caller_token_hash;                // SHA-256 in hex. Empty if anyone may call it.
  // A repeated key must come with the same credentials. Beside the usual headers,
  std::vector<std::string> credential_headers;  // these hold credentials,
  std::vector<std::string> ignored_headers;     // and these do not.

  TERCET_FIELDS(id, name, tenant, module, module_size, program_size, env, seed, born, timing, mips,
                memory_mib, rate_limit, key_limit, key_lifetime, allowed_calls, caller_token_hash,
                credential_headers, ignored_headers, bandwidth_mib)
};

}  // namespace tercet
