// What a caller may ask of a stop.
#pragma once

#include "controller/state/requests.h"

namespace tercet::controller {

struct StopTerms {
  bool is_forced = false;   // It does not wait for the archive.
  std::string holder;       // Unless empty, this must stay the GuestRecord::holder to the end.
  std::string final_state;  // See FinalBackups.
};

inline tl::unexpected<Refusal> hold_was_lost(const std::string& name) {
  return refuse(Refusal::Kind::kUndone,
                "this command did not stop {}, since another has held, released or changed it "
                "meanwhile: see `tercet history`",
                name);
}

}  // namespace tercet::controller
