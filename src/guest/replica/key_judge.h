// Decides what becomes of a request that has an idempotency key: the guest runs it, it waits for
// its first try, it gets that try's reply again, or it is refused. It sends nothing itself.
#pragma once

#include <vector>

#include "guest/replica/checked_tokens.h"
#include "guest/replica/key_table.h"
#include "guest/replica/open_requests.h"

namespace tercet::replica {

class KeyJudge {
 public:
  struct Attempt {
    const Key& key;
    ByteView encoded;      // The whole Input.
    bool is_age_accepted;  // Its key was young enough when the request was saved.
    VirtualTime now;
  };
  enum class Action : uint8_t { kRun, kAwait, kReplay, kRefuse };
  struct Verdict {
    Action action = Action::kRun;
    uint64_t first_try = 0;  // For kAwait: the number of the open request.
    Bytes response;          // For kReplay and kRefuse: an encoded Response.
  };

  // `memories` must outlive it, and hold the pages that go with `table`.
  KeyJudge(const GuestSpec& spec, const Memories& memories, KeyTable::State table,
           std::vector<Bytes> checked_tokens);

  Verdict judge(const Attempt& attempt, const OpenRequests& open, const GuestSpec& spec,
                Format format) const;
  // As KeyHasher's, of an encoded Input.
  std::vector<uint64_t> former_credentials(ByteView encoded) const;

  // Both learn of a callers' token, and return their cost in instructions.
  uint64_t on_request(const ClientInput& request, Format format);
  uint64_t on_logged_token(const CheckedToken& token, Format format);

  const KeyHasher& hasher() const { return hasher_; }
  KeyTable& table() { return table_; }
  const KeyTable& table() const { return table_; }
  const std::vector<Bytes>& checked_tokens() const { return checked_tokens_; }
  CheckedTokens editor_of(std::vector<Bytes>& tokens) const { return {tokens, table_, hasher_}; }

 private:
  Verdict refuse_other_caller(ByteView encoded, const GuestSpec& spec, Format format) const;

  KeyHasher hasher_;
  KeyTable table_;
  std::vector<Bytes> checked_tokens_;
};

}  // namespace tercet::replica
