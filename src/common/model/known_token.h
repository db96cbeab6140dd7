// A guest's settings have only the callers' tokens that are in force. But a repeat under one of
// those must get the reply that was recorded for an earlier one, so replicas must learn of every
// token, even one that came and went while no gateway worked. An assignment therefore lists them,
// and its gateway logs them.
//
// That list is a queue: it is emptied once the log has it, and while it is full no new token is
// taken.
#pragma once

#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/spec/spec.h"

namespace tercet {

struct KnownToken {
  static constexpr size_t kMost = 16;
  static constexpr size_t kMostFirsts = 8;

  std::string hash;   // Both are in hex.
  std::string print;  // Of its header as most clients spell that. Empty if the guest needs none.
  bool was_in_force = false;  // Otherwise an upgrade has only been ordered with it.
  // For format 3. The check was turned on with it, so it is likely to have such replies. No number
  // of later tokens takes its place, unless they too turn the check on.
  bool is_first = false;

  bool operator==(const KnownToken&) const = default;
  TERCET_FIELDS(hash, print, was_in_force, is_first)
};

// In each, `known` has the oldest first.
void note_change_of_tokens(const GuestSpec& before, const GuestSpec& after,
                           std::vector<KnownToken>& known);
// For `tercet caller-token --former`.
void note_former_token(const GuestSpec& spec, const std::string& hash,
                       std::vector<KnownToken>& known);
// Refuses a token that would push another out of the queue. A guest can always be closed or opened.
Result<> check_room_for_token(const std::string& hash, const std::vector<KnownToken>& known);
// The controller sees a token's text only when a tenant gives it, and stores none.
void note_text_of_token(const GuestSpec& spec, ByteView text, std::vector<KnownToken>& known);

}  // namespace tercet
