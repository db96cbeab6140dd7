// What a guest's clients have been answered, and how far its clock has counted. It is for the
// guest's tenant, so nothing may be added here that a host could sway: see docs/guest-interface.md.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "common/base/time.h"
#include "common/model/data_fill.h"

namespace tercet {

struct Usage {
  struct Answers {
    uint16_t status = 0;
    bool by_guest = false;  // Or else the gateway answered for it.
    uint64_t count = 0;
  };
  struct Second {
    uint32_t answers = 0;
    uint32_t client_errors = 0;
    uint32_t server_errors = 0;
    uint64_t instructions = 0;
    uint32_t held = 0;  // Replies and calls that the schedule held beyond their deadline.
    Duration longest_hold{};
  };
  struct Holds {
    uint64_t count = 0;
    Duration total{};
  };

  uint32_t mips = 0;
  unsigned slowdown = 0;  // See slowed_mips(). Each cut is a slip, and is undone by a timetable.
  uint64_t instructions = 0;  // From the guest's start to its latest reply.
  std::vector<Answers> answers;
  std::vector<Second> seconds;  // The last whole ones, oldest first.
  uint64_t calls = 0;
  std::map<uint16_t, uint64_t> call_results;  // By status.
  GuestFill fill;
  Holds held_replies;
  Holds held_calls;
};

}  // namespace tercet
