// The part of a process that only a guest with `--listen` has.
//
// Such a guest blocks in many different calls. So none of them is finished from outside: whatever
// wakes the process changes its sockets, and the same call is then made again.
#pragma once

#include <cstdint>
#include <optional>

#include "guest/process/socket_table.h"

namespace tercet::guest {

struct ServerState {
  static constexpr uint32_t kGlancesOfIdleness = 64;  // A guest that looks this often spins.
  // Before it loses an event, unless it has said that it will take them.
  static constexpr uint32_t kGlancesOfNeglect = 4096;

  // Of the call that has blocked, until it returns.
  struct Blocked {
    uint64_t since = 0;                        // In uptime, which a restore carries on.
    std::optional<SocketTable::Socket> taker;  // Where a request would go. Empty if none may come.
    bool is_in_wait = false;                   // The call is tercet.wait.
    bool waits = false;                        // It does more than glance.
    std::optional<SocketTable::Socket> first_read;  // It is about to see the request there.

    TERCET_FIELDS(since, taker, is_in_wait, waits, first_read)
  };

  SocketTable sockets;
  std::optional<Blocked> blocked;
  // How often it has looked for input without waiting, since it last had something to do.
  uint32_t glances = 0;
  // It has blocked for a request, since it last called tercet.check_input. This is saved apart from
  // the rest.
  bool can_wait = false;

  // Whether it has nothing to do but wait. A runtime may also glance at its sockets in passing.
  bool is_idle() const { return glances >= kGlancesOfIdleness; }
  // A program that `checks_input` says itself when a poll is to count as waiting.
  void note_look(bool waits, bool checks_input) {
    glances = waits || is_idle()
                  ? kGlancesOfIdleness
                  : std::min(glances + 1, kGlancesOfIdleness - (checks_input ? 1 : 0));
  }

  TERCET_FIELDS(sockets, blocked, glances)
};

}  // namespace tercet::guest
