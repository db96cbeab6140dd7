#include "common/model/known_token.h"

#include <algorithm>

#include "common/model/checked_key.h"

namespace tercet {
namespace {

// Makes it the newest.
void note(KnownToken token, std::vector<KnownToken>& known) {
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

bool note_text_of_token(const GuestSpec& spec, ByteView text, std::vector<KnownToken>& known,
                        ByteView told_seed) {
  if (text.empty()) return false;
  const Bytes print =
      CheckedKey::print_of(spec, "Authorization: Bearer " + Bytes(text) + "\r\n", told_seed);
  if (!print.empty()) note({to_hex(sha256(text)), to_hex(print)}, known);
  return !print.empty();
}

}  // namespace tercet
