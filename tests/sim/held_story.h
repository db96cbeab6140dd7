// Guests that lose their memory: held after a crash, restarted, or upgraded with --force.
//
// Their guest writes its state to /data before each reply and call. So whatever it has told the
// world must outlast its memory, and the usual checks of its history apply.
#pragma once

#include <cstdint>

namespace tercet::sim {

// It crashes after a reply, and is held until an upgrade is forced.
uint64_t held_and_revived(uint64_t seed, bool tracing);
// Upgrades are forced on a guest that is at work, hangs, is about to crash, or is being restarted.
uint64_t forced_at_any_moment(uint64_t seed, bool tracing);

}  // namespace tercet::sim
