// What the clients of one guest sent and were told, checked as each answer comes, and at the end
// against what the guest itself wrote down. It knows nothing of the protocol.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/base/ids.h"
#include "common/exchange/exchange.h"
#include "sim/narration.h"
#include "sim/tally/tally.h"

namespace tercet::sim {

// One request, however often it is sent.
struct Errand {
  TallyOrder order;
  Instant first_sent;
  int attempts_not_refused = 0;
  std::optional<Instant> acknowledged;  // When a client first heard that it is saved.
  std::optional<Instant> answered;
  Bytes reply;
  bool is_orphaned = false;  // It got 502.
};

class History {
 public:
  History(const Narration& narration, GuestId guest) : narration_(narration), guest_(guest) {}

  Errand& add(const TallyOrder& order, Instant now);
  // For a guest that was restored from a backup, which began at `began`. What was not acknowledged
  // by then may be in it or not. Returns the copy of `errand`.
  Errand& inherit(const Errand& errand, Instant began);
  void inherit_upgrades(const History& original, Instant began);
  void note_reply(Errand& errand, const Response& response, Instant now);
  void note_call(uint64_t number, ByteView body);
  // It got the 409 or the 503 of a guest that is held.
  void note_held(const Errand& errand) const;
  const Errand& errand_behind(ByteView call) const;

  // `last` asked for the guest's history, and was answered.
  void check_against(const Errand& last);

  // What the caller of an upgrade was told, if anything, and when.
  struct Told {
    std::optional<bool> stands;
    Instant when;
  };
  void note_upgrade(uint64_t token, Told told) { upgrades_[token] = told; }
  // The token of the last that the guest had written down, when it was last checked.
  uint64_t last_upgrade() const { return last_upgrade_; }
  bool is_forgiven() const { return forgiven_; }
  void forgive() { forgiven_ = true; }

  // Between these two the guest may be held, or lose its memory. At no other time may a request
  // that is under way get 502 or 503.
  void begin_trouble(Instant now) { troubles_.push_back({now, Instant::max()}); }
  void end_trouble(Instant now) { troubles_.back().end = now; }
  bool meets_trouble(const Errand& errand) const;
  bool has_had_trouble() const { return !troubles_.empty(); }
  void note_force(uint64_t token) { forced_.insert(token); }

  const std::deque<Errand>& errands() const { return errands_; }

 private:
  struct Trouble {
    Instant begin, end;
  };

  std::optional<Instant> sure_of_delivery(const Errand& errand) const;
  std::vector<TallyEntry> parse(ByteView body) const;
  void note_entry(const TallyEntry& entry);
  void check_upgrades(const Errand& last);
  void check_order(const std::vector<const Errand*>& delivered) const;

  const Narration& narration_;
  GuestId guest_;
  bool forgiven_ = false;
  std::deque<Errand> errands_;
  std::map<uint32_t, TallyEntry> seen_;  // By place.
  std::map<uint64_t, Bytes> calls_;      // By number.
  std::map<uint64_t, Told> upgrades_;
  uint64_t last_upgrade_ = 0;
  std::set<uint64_t> forced_;
  std::vector<Trouble> troubles_;
};

}  // namespace tercet::sim
