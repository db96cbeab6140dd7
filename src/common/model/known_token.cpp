#include "common/model/known_token.h"

#include <algorithm>

#include "common/model/format3_checked_key.h"

namespace tercet {
namespace {

// Makes it the newest.
void note(KnownToken token, std::vector<KnownToken>& known) {
  if (token.hash == kClosedToCallers) return;
  if (const auto old = std::ranges::find(known, token.hash, &KnownToken::hash);
      old != known.end()) {
    if (token.print.empty()) token.print = old->print;
    token.was_in_force |= old->was_in_force;
    token.is_first |= old->is_first;
    known.erase(old);
  }
  known.push_back(std::move(token));
  const auto oldest = [&](bool is_first) {
    return std::ranges::find(known, is_first, &KnownToken::is_first);
  };
  const size_t firsts = std::ranges::count(known, true, &KnownToken::is_first);
  if (firsts > KnownToken::kMostFirsts) oldest(true)->is_first = false;
  if (known.size() > KnownToken::kMost && oldest(false) != known.end()) known.erase(oldest(false));
}

}  // namespace

void note_change_of_tokens(const GuestSpec& before, const GuestSpec& after,
                           std::vector<KnownToken>& known) {
  if (before.caller_token_hash == after.caller_token_hash) return;
  // Those with which it was deployed or restored, or took the format.
  const bool are_first = std::ranges::none_of(known, &KnownToken::was_in_force);
  for (const std::string& hash : caller_token_hashes(before)) {
    note({.hash = hash, .was_in_force = true, .is_first = are_first}, known);
  }
  for (const std::string& hash : caller_token_hashes(after)) {
    note({.hash = hash, .was_in_force = true, .is_first = before.caller_token_hash.empty()}, known);
  }
}

void note_former_token(const GuestSpec& spec, const std::string& hash,
                       std::vector<KnownToken>& known) {
  // A queue that is not empty holds those in force, so that retiring them needs no room.
  for (const std::string& present : caller_token_hashes(spec))
    note({.hash = present, .was_in_force = true}, known);
  note({.hash = hash, .was_in_force = true}, known);
}

Result<> check_room_for_token(const std::string& hash, const std::vector<KnownToken>& known) {
  if (known.size() < KnownToken::kMost || hash.empty() || hash == kClosedToCallers ||
      std::ranges::count(known, hash, &KnownToken::hash) > 0) {
    return {};
  }
  return fail(
      "{} changes of the callers' token are waiting for the guest to have a gateway. Try again "
      "once it serves. `tercet caller-token --close` shuts all callers out meanwhile",
      known.size());
}

void note_text_of_token(const GuestSpec& spec, ByteView text, std::vector<KnownToken>& known) {
  if (text.empty()) return;
  const Bytes print = CheckedKey::print_of(spec, "Authorization: Bearer " + Bytes(text) + "\r\n");
  if (!print.empty()) note({to_hex(sha256(text)), to_hex(print)}, known);
}

}  // namespace tercet
