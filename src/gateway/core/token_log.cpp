#include "gateway/core/token_log.h"

#include <algorithm>
#include <utility>

#include "common/base/codec.h"
#include "common/exchange/exchange.h"

namespace tercet::gateway {

TokenLog::TokenLog(const GuestSpec& spec, const Assignment& assignment)
    : unlogged_(caller_token_hashes(spec)),
      // The gateway before may never have heard of them. A new guest has no replies yet.
      has_news_(!unlogged_.empty() && !(assignment.fresh && spec.origin.empty())) {
  on_assignment(assignment);
}

void TokenLog::on_new_spec(const GuestSpec& before, const GuestSpec& after) {
  if (after.caller_token_hash == before.caller_token_hash) return;
  for (const std::string& hash : caller_token_hashes(after)) add(hash);
}

void TokenLog::on_assignment(const Assignment& assignment) {
  if (assignment.known_tokens == known_) return;
  known_ = assignment.known_tokens;
  for (const KnownToken& token : known_) {
    if (token.was_in_force) add(token.hash);
  }
}

void TokenLog::add(const std::string& hash) {
  constexpr size_t kMostUnlogged = 2 * KnownToken::kMost;
  std::erase(unlogged_, hash);
  if (unlogged_.size() == kMostUnlogged) unlogged_.erase(unlogged_.begin());
  unlogged_.push_back(hash);
  has_news_ = true;
}

size_t TokenLog::take(Bytes& inputs) {
  for (const std::string& hash : unlogged_) {
    const auto known = std::ranges::find(known_, hash, &KnownToken::hash);
    const std::string print = known == known_.end() ? "" : known->print;
    encode_to(inputs, Input(CheckedToken{from_hex(hash + print)}));
  }
  has_news_ = false;
  return std::exchange(unlogged_, {}).size();
}

}  // namespace tercet::gateway
