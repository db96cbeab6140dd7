// Decides what becomes of a request that has an idempotency key: the guest runs it, it waits for
// its first try, it gets that try's reply again, or it is refused. It sends nothing itself.
//
// A repeat must come from the caller of its first try. The callers' token may have been turned on,
// replaced or turned off between the two, so any token that has ever been the guest's stands for
// any other. The key table remembers such a token for as long as any reply that it could open.
#pragma once

#include <vector>

#include "common/exchange/retry_rules.h"
#include "guest/keys/key_table.h"
#include "guest/replica/format3_callers.h"
#include "guest/work/kept_requests.h"
#include "guest/work/open_requests.h"

namespace tercet::replica {

class KeyJudge {
 public:
  struct Attempt {
    const Key& key;
    const ClientInput& input;
    bool was_admitted;  // When it was saved, its key was young enough and there was room for it.
    VirtualTime now;
  };
  enum class Action : uint8_t { kRun, kAwait, kReplay, kRefuse };
  struct Verdict {
    Action action = Action::kRun;
    uint64_t first_try = 0;  // For kAwait: the number of the open request.
    Bytes response;          // For kReplay and kRefuse: an encoded Response.
  };

  // `spec` is the one in force, and `format` is the state's. Both may change. They and `memories`
  // must outlive the judge, and the latter hold the pages that go with `table`.
  KeyJudge(const GuestSpec& spec, const Format& format, const Memories& memories,
           KeyTable::State table);
  KeyJudge(const KeyJudge&) = delete;

  // Requires: `input` has a key.
  Key key_of(const ClientInput& input) const;
  // Requires: table().is_on_disk().
  void prefetch_from_disk(ByteView batch) const;
  // A key that was used before an upgrade gave the guest a scope stays in none, so that its retry
  // is not carried out again. Returns `key` for any other.
  Key as_first_used(const Key& key, const ClientInput& input, const OpenRequests& open,
                    const KeptRequests& kept, VirtualTime now) const;
  // The key under which a request is judged that follows the redirects which `key` has had. Empty
  // if it needs none. Returns `key` for any other request. See redirects.h.
  std::optional<Key> after_redirects(Key key, const Request& request, VirtualTime now) const;
  Verdict judge(const Attempt& attempt, const OpenRequests& open);
  // Whether it comes from the caller whose Key::credentials are `recorded`.
  bool is_same_caller(uint64_t recorded, const ClientInput& input) const;
  // Unless the reply frees its key. `encoded` is the same reply.
  void remember(const Key& key, const Response& reply, ByteView encoded, VirtualTime now) {
    if (!says_nothing_was_done(reply)) table_.remember(key, now, encoded);
  }
  // Refuses limits under which keys would be forgotten within their lifetime.
  Result<> check_fits(const Revision& next) const;

  // After an upgrade. The memories must have the capacity for the new limits. A longer lifetime
  // brings back no key that has expired.
  void follow_settings(VirtualTime now);

  // Both learn of a callers' token.
  void on_request(const ClientInput& request, VirtualTime now);
  void on_logged_token(const CheckedToken& token, VirtualTime now);

  // When the first guest began whose keys this one has. An earlier request to its name went to
  // another guest. Empty if it was restored from a state of format 5 or older.
  std::optional<Stamp> keys_since() const;

  const KeyHasher& hasher() const { return hasher_; }
  KeyTable& table() { return table_; }
  const KeyTable& table() const { return table_; }

 private:
  Digest name_of(const ClientInput& input) const;
  CallerIdentity caller_of(const ClientInput& input) const;
  uint64_t signatures_in(const ClientInput& input) const;
  bool predates_guest(const Attempt& attempt) const;
  bool is_late_repeat(const Attempt& attempt) const;
  KeyTable::Finding admit(const Attempt& attempt);

  const GuestSpec& spec_;
  const Format& format_;
  KeyHasher hasher_;
  KeyTable table_;
  Format3Callers format3_;
  mutable Bytes caller_storage_;  // For the last result of caller_of().
};

}  // namespace tercet::replica
