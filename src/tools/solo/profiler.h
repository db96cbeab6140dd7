// Where a guest's clock goes, by function.
//
// A replica can be stopped at any count of instructions without noticing. So the profiler runs it
// in short slices, and looks at its stack after each. The interpreter needs to know nothing of
// this.
#pragma once

#include <map>
#include <random>
#include <string>
#include <vector>

#include "guest/replica/replica.h"

namespace tercet::solo {

// Of what came after the start, once a request has come. Until then, of the start.
struct Profile {
  struct Function {
    std::string name;
    uint64_t own = 0;    // Instructions in the function itself,
    uint64_t total = 0;  // and with all that it called.

    TERCET_FIELDS(name, own, total)
  };

  uint64_t requests = 0;
  uint64_t instructions = 0;
  uint64_t instructions_before = 0;
  std::vector<Function> functions;  // The most costly first.

  TERCET_FIELDS(requests, instructions, instructions_before, functions)
};

class Profiler {
 public:
  explicit Profiler(replica::Replica& replica);

  // As the replica's.
  void run(VirtualTime horizon, uint64_t budget, std::vector<Output>& outputs);
  void count_request() { ++requests_; }

  Profile profile() const;

 private:
  struct Tally {
    uint64_t own = 0;
    uint64_t total = 0;
  };

  void leave_out_start();
  void attribute(std::vector<uint32_t> calls);

  replica::Replica& replica_;
  std::minstd_rand random_;
  uint64_t began_ = 0;  // These three are counts of instructions.
  uint64_t due_ = 0;
  uint64_t attributed_ = 0;
  uint64_t requests_ = 0;
  bool is_starting_ = true;
  std::map<uint32_t, Tally> tallies_;
};

}  // namespace tercet::solo
