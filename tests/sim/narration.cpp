#include "sim/narration.h"

#include <cstdio>
#include <cstdlib>

#include "common/base/hash.h"

namespace tercet::sim {

void Narration::fold(ByteView happened) {
  fingerprint_ = checksum(happened, fingerprint_ + scheduler_.now().count());
}

void Narration::print(const std::string& line) const {
  fmt::print("{:10.3f} {}\n", to_milliseconds(scheduler_.now()), line);
}

void Narration::end(const std::string& violation) const {
  fmt::print("seed {} FAILED at {:.3f} ms: {}\n", seed_, to_milliseconds(scheduler_.now()),
             violation);
  std::fflush(stdout);
  std::_Exit(kViolationStatus);
}

}  // namespace tercet::sim
