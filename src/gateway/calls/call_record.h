// What one epoch of a guest has done with its calls: which it has sent, and each result that is not
// yet saved in the log. It outlives the epoch, so that the guest's next gateway need not guess.
//
// Invariants: a call is noted before it is sent, and none is sent once the epoch has ended. From
// then on a result takes room only until the next gateway has been given it.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "gateway/calls/call_news.h"
#include "gateway/calls/number_set.h"
#include "gateway/calls/response_room.h"

namespace tercet::gateway {

class CallRecord {
 public:
  explicit CallRecord(Epoch epoch) : epoch_{epoch} {}

  Epoch epoch() const { return epoch_.epoch; }
  bool has_ended() const { return epoch_.has_ended; }
  bool has_sent_any() const { return sent_.ranges() > 0; }
  // It has something to hand over, and no later epoch has asked about any call.
  bool awaits_a_successor() const { return !unsaved_.empty() && !was_asked_; }
  // It has, or will have, a result that no log has and that no later epoch has been given.
  bool is_sole_witness() const;
  bool has_unsaved() const { return !has_ended() && !unsaved_.empty(); }
  ResponseRoom& room() { return room_; }
  // Of the results that it keeps.
  size_t bytes() const;

  // See UnsentEpoch. Only the first call counts.
  void end(VirtualTime inherited_until);
  void on_sending(const CallId& call);
  // `result` is an encoded Input. It takes room, but is kept only if the call was sent.
  void on_result(uint64_t number, SharedBytes result);
  void on_sealed(uint64_t number);
  // Its result is saved, or it was sent and will have none here.
  void forget(uint64_t number);

  // True a few times a second: the former gateways are then to hear that their results are wanted.
  bool is_reminder_due(RealTime now) {
    if (now < next_reminder_) return false;
    next_reminder_ = now + 200ms;
    return true;
  }

  // Drops the results that a later epoch has been given.
  void forget_handed_over();

  // The views in `news` last until this record next changes.
  void add_news(const CallId& call, CallNews& news);

 private:
  struct Sent {
    uint64_t checksum = 0;
    SharedBytes result;  // Empty while it is under way.
    bool is_handed_over = false;
    bool is_sealed = false;
  };

  UnsentEpoch epoch_;
  bool was_asked_ = false;
  RealTime next_reminder_ = RealTime::min();
  NumberSet sent_;
  std::map<uint64_t, Sent> unsaved_;
  ResponseRoom room_;
};

// The records of the epochs that have ended on one gateway.
class FormerEpochs {
 public:
  // Beyond these, the oldest are dropped, or for bytes the largest. Their calls then end as if this
  // gateway had died.
  static constexpr Duration kLifetime = 5min;
  // The next gateway asks only once its guest and that guest's archive are back.
  static constexpr Duration kLifetimeOfSoleWitness = 24h;
  static constexpr size_t kMaxBytes = 128 << 20;
  static constexpr size_t kMaxRecords = 1 << 14;

  void keep(GuestId guest, std::shared_ptr<CallRecord> record, RealTime now);
  void prune(RealTime now);
  // Of the epochs that have ended since then.
  bool any_awaits_a_successor(RealTime since) const;
  bool any_is_sole_witness(RealTime since, const std::function<bool(GuestId)>& has_successor) const;
  bool empty() const { return by_age_.empty(); }
  void add_news(const CallId& call, CallNews& news) const;

 private:
  using Records = std::multimap<GuestId, std::shared_ptr<CallRecord>>;

  Records records_;  // Each guest's in the order of their epochs.
  std::deque<std::pair<RealTime, Records::iterator>> by_age_;
  RealTime pruned_at_;
};

}  // namespace tercet::gateway
