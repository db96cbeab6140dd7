// How an upgrade that was ordered before format 4 ends its steps: by counting a server's polls. It
// is kept only so that such logs replay bit for bit. upgrade_steps.h has today's rules.
#pragma once

#include <string>

#include "guest/process/process.h"

namespace tercet::replica {

// What a server does between its polls, while an upgrade waits for it to come to rest.
struct Format3Pace {
  uint64_t last_look = 0;    // In instructions.
  uint64_t spins_since = 0;  // The same. It has done next to nothing between its polls since then.
  bool has_slept = false;

  // As a call that has blocked times out.
  void on_timeout(const guest::Process& process);

  TERCET_FIELDS(last_look, spins_since, has_slept)
};

// A view of an upgrade at one moment.
struct Format3Upgrade {
  static constexpr const char* kLateFinish =
      "the old program did not finish what it had taken within 5 s. --force gives up its memory";
  static constexpr const char* kLateSave = "the old program did not save within 10 s";
  static constexpr const char* kLateStart = "the new program did not wait for an event within 10 s";

  const guest::Process& process;
  uint32_t mips;
  VirtualTime until;
  bool is_saving;
  Format3Pace pace;
  uint32_t looks;  // The polls of this trial.

  bool has_finished() const;
  // Whether it has saved, or started.
  bool is_done() const;
  uint32_t looks_after_timeout() const;
};

}  // namespace tercet::replica
