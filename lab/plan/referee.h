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
  void add_host(const std::string& host, const std::string& machine, size_t slots,
                const std::string& zone = {});

  // The guest is now on these hosts and no others. `learner` may be empty.
  Result<> place(uint64_t guest, const std::vector<std::string>& seats,
                 const std::string& learner = {});
  void remove(uint64_t guest);

  // Two seats may share a zone after a failure, so that is counted, and is no breach.
  size_t count_sharing_a_zone() const { return sharing_a_zone_.size(); }

 private:
  struct Host {
    std::string machine;
    std::string zone;
    size_t slots = 0;
    std::set<uint64_t> guests;
  };

  std::map<std::string, Host> hosts_;
  std::set<std::string> machines_;
  std::set<uint64_t> sharing_a_zone_;
  std::map<uint64_t, std::vector<std::string>> guests_;
};

}  // namespace tercet::plan
