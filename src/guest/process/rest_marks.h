// What a process keeps so that the host can know, and need not guess, whether its program is at
// rest and whether a commit may be a booking. guest/lifecycle/unrest.h has the rules.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/fields.h"

namespace tercet::guest {

// A timer of the language's runtime, such as the watchdog of Go's SDK. While it runs, every wait
// has a timeout, which hides whether the program has one too.
enum class RuntimeTimer : uint8_t { kNone, kRunning, kStopped };

struct RestMarks {
  // False for a process that began under format 5, until its replica has taken up the rules of
  // rest.
  bool are_in_force = false;
  bool has_task = false;  // By tercet.report_work.
  RuntimeTimer runtime_timer = RuntimeTimer::kNone;
  // It has been given the result of a call that may write, and has not rested since. The supervisor
  // sets this outside a savepoint's journal, so a host function must ask the Outside for it.
  bool owes = false;
  bool waits_for_room = false;  // It sleeps in a commit, which is made again when it wakes.
  // The checksum of the name of the stored timer that it has taken since it last woke or committed.
  std::optional<uint64_t> timer_in_hand;

  bool operator==(const RestMarks&) const = default;
  TERCET_FIELDS(are_in_force, has_task, runtime_timer, owes, waits_for_room, timer_in_hand)
};

}  // namespace tercet::guest
