// Checks the placement rule as it is promised, guest against guest. It shares no code and no
// idea with src/controller/placement, which reasons about pairs of hosts.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace tercet::plan {

class Referee {
 public:
  void add_host(const std::string& host, const std::string& machine, size_t slots);

  // The guest is now on these hosts and no others. `learner` may be empty.
  Result<> place(uint64_t guest, const std::vector<std::string>& seats,
                 const std::string& learner = {});
  void remove(uint64_t guest);

 private:
  struct Host {
    std::string machine;
    size_t slots = 0;
    std::set<uint64_t> guests;
  };

  std::map<std::string, Host> hosts_;
  std::set<std::string> machines_;
  std::map<uint64_t, std::vector<std::string>> guests_;
};

}  // namespace tercet::plan
