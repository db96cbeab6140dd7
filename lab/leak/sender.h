// The sending end of an attack. When the receiver's replica is moved away from it, it moves too.
#pragma once

#include "common/base/result.h"
#include "lab/leak/schedule.h"

namespace tercet::leak {

class Sender {
 public:
  virtual ~Sender() = default;

  // Takes up its position.
  virtual Result<> prepare() = 0;
  // Returns when the schedule ends.
  virtual Result<> send(const SymbolSchedule& schedule) = 0;
  // Symbols that it could not send, or not on time.
  virtual uint64_t missed() const = 0;
};

inline bool among(const std::vector<std::string>& hosts, const std::string& host) {
  return std::ranges::count(hosts, host) > 0;
}

}  // namespace tercet::leak
