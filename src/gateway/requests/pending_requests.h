// One guest's clients, from the arrival of their inputs until each has had its one answer.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/exchange/large_body.h"
#include "common/model/trace.h"
#include "gateway/requests/claimed_replies.h"
#include "gateway/requests/overdue_requests.h"
#include "gateway/requests/usage_meter.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::gateway {

class PendingRequests {
 public:
  // Whoever awaits a reply.
  struct Waiter {
    Respond respond;
    RealTime arrived;
    uint32_t clients = 1;  // With the retries that have joined it.
  };

  // It counts the answers that are given here, and not those that are left to an Waiter.
  PendingRequests(const GuestSpec& spec, UsageMeter& usage) : usage_(usage), overdue_(spec) {}

  // Inputs that no host has seen. They can still be refused as not saved.
  void add(const ClientInput& input, Await await, Respond respond, Arrival arrival);
  bool has_unsealed() const { return !unsealed_.empty() || !large_.empty(); }
  // Whether any arrived before this tick.
  bool has_inputs_for(RealTime tick) const {
    return !unsealed_.empty() && unsealed_.front().since < tick;
  }
  size_t next_batch_bytes() const {
    return unsealed_.empty() ? 0 : unsealed_.front().inputs.size();
  }
  bool full() const { return unsealed_.size() > kMaxUnsealedBatches; }
  // Others of their batches go with them, unless they came at `spared_from` or later.
  void refuse_unsealed(RealTime arrived_before, ByteView reason,
                       RealTime spared_from = RealTime::max());
  // Returns how many.
  size_t refuse_unsealed_keys(const std::function<bool(ByteView)>& is_refused, ByteView reason);
  void withdraw(const Withdrawal& withdrawal);
  // Hands them all to `take`, in order.
  void give_up_unsealed(
      const std::function<void(const ClientInput&, Await, Respond, Arrival)>& take);

  // Large requests wait apart, and are sealed one after another, a piece in each batch. Until its
  // last piece, such a request counts as unsealed: no guest can have seen it.
  bool has_room_for_large(size_t bytes) const;
  bool has_large_for(RealTime tick) const {
    return !large_.empty() && large_.front().client.arrived < tick;
  }
  bool is_amid_large() const { return !large_.empty() && large_.front().cutter.has_begun(); }
  // A batch is sealed without a piece of it.
  void restart_large() { large_.front().cutter.start_over(); }
  // The next piece, for the take_batch() that must follow. Requires: has_large_for(tick).
  Bytes cut_large(size_t most, RealTime tick);

  // Puts a batch with no clients ahead of those that wait.
  void hold_back() { unsealed_.emplace_front(); }
  // `piece`, the inputs that arrived before `tick`, and `results`. Followed by sealed_as().
  protocol::Sequencer::Inputs take_batch(RealTime tick, ByteView results, size_t result_count,
                                         ByteView piece = {});
  void sealed_as(const protocol::Entry& entry, RealTime now);

  // Lets retries join the requests that were sealed before this, and forgets their bytes.
  void note_overdue(RealTime sealed_before);
  // True if `input` repeats such a request, whose answer `respond` is then moved from to share.
  bool join_original(const ClientInput& input, Await await, Respond& respond);

  bool has_sealed() const { return !sealed_.empty(); }
  bool awaits_reply(InputId input) const;
  bool is_from_sibling(InputId input) const;
  InputId first_awaited() const;
  // The reply has been voted. False if its client is only to hear that the input is saved.
  bool note_reply(const Output& reply);
  // When the reply leaves. Empty if the client has been told meanwhile that there is none in time.
  std::optional<Waiter> take(InputId input);

  // The anchor of the oldest batch after this one whose clients want to hear that it is saved.
  std::optional<VirtualTime> first_to_acknowledge_after(Index batch) const;
  // The newest such batch with an anchor before this one, or else zero.
  Index last_to_acknowledge_before(VirtualTime anchor) const;
  // Tells the clients of the oldest such batch, if it is saved, calling `trace` first for each.
  bool acknowledge_next(Index saved, RealTime leave_at,
                        const std::function<void(const trace::Acknowledged&)>& trace);

  // The guest has halted, so clients are no longer told that their inputs are saved. From now on
  // they get the replica's reply instead, unless that has gone by already.
  void stop_acknowledging();
  // Or left a request undismissed in another way, so that its repeat is told that it is saved.
  bool has_acknowledged() const { return has_acknowledged_; }
  // From then on: whether the replicas have yet to hear of some client that it will get no 202.
  bool has_dismissals() const { return !to_dismiss_.empty(); }
  // Appends some of those as inputs, and one for all clients of the batch that must be taken next.
  // Returns how many inputs that is.
  size_t take_dismissals(Bytes& inputs);
  // A backup has been made of a snapshot with that index or a later one, and would carry out the
  // requests that wait in it. False if one of them may have been dismissed since. Otherwise none
  // will be: after a halt they stay kept, and their clients hear that the outcome is unknown.
  bool spare_for_backup(Index snapshot);

  // When the client that has waited longest was sealed.
  std::optional<RealTime> oldest_sealed() const;
  // Removes the clients whose reply the next gateway can give, but for siblings, which ask again.
  // Each has `timeout` from its sealing. Followed by abandon_sealed().
  std::vector<ClaimedReplies::Claimant> take_claimants(const protocol::Sequencer& sequencer,
                                                       Duration timeout);
  // Their outcome is unknown: a recovery may yet deliver them.
  void abandon_sealed(RealTime sealed_before, ByteView reason);

 private:
  static constexpr size_t kMaxUnsealedBatches = 8;
  static constexpr uint8_t kMaxJoined = 16;

  struct Client {
    Respond respond;  // Null once answered.
    Await await;
    RealTime arrived;
    uint64_t connection = 0;
    uint64_t token = 0;  // To be checked again, if the request is passed on.
    uint32_t request = 0;
    uint32_t offset = 0;     // Of its input in the batch's.
    uint32_t size = 0;       // Zero for a large request, which no batch holds whole.
    bool has_reply = false;  // It was voted.
    uint8_t joined = 0;

    Arrival arrival() const {
      return {.connection = connection, .time = arrived, .request = request, .token = token};
    }
  };
  struct Batch {
    RealTime since;
    Bytes inputs;                 // Until it is sealed.
    SharedBytes sealed_inputs;    // From then until it is overdue.
    std::vector<Client> clients;  // By place, once it is sealed.
    size_t waiting = 0;
    bool acknowledges = false;  // Some client awaits only its saving.
    trace::EntryId id;
    VirtualTime anchor;

    // Its input must just have been appended to `inputs`.
    void enter(Client client, size_t offset);
    // Of another batch, which has these inputs.
    void copy(Client client, ByteView from);
    // By connection, with those that arrived from `tick` on at the end.
    void sort(RealTime tick);
    // Removes those last.
    Batch split_off(RealTime tick);
    // Whether replicas that read these bytes give each client's request that client's place.
    bool has_clients_in_place(ByteView sealed) const;
  };

  struct LargeRequest {
    Client client;
    InputCutter cutter;
  };

  size_t refuse_large_if(const std::function<bool(const LargeRequest&)>& is_refused,
                         ByteView reason);
  void prepend_piece(Batch& batch, ByteView piece);
  const Batch* find(Index batch) const;
  Batch* find(Index batch) { return const_cast<Batch*>(std::as_const(*this).find(batch)); }
  size_t refuse_unsealed_if(const std::function<bool(const Batch&, const Client&)>& is_refused,
                            ByteView reason);
  void drop_answered();
  void note_unacknowledged(const Batch& batch);
  void answer_all(Batch batch, const Answer& answer);

  UsageMeter& usage_;
  std::deque<Batch> unsealed_;
  std::vector<LargeRequest> large_;
  RealTime last_piece_at_ = RealTime::min();
  std::deque<Batch> sealed_;
  std::deque<Index> unacknowledged_;
  bool acknowledging_ = true;
  bool has_acknowledged_ = false;
  bool has_had_siblings_ = false;  // Spares the replies of other guests a search.
  bool is_next_batch_dismissed_ = false;
  std::deque<InputId> to_dismiss_;  // Of clients in `sealed_`, in order.
  bool does_next_batch_dismiss_earlier_ = false;
  Index last_dismissing_ = 0;  // The last batch that dismissed a client of an earlier one.
  Index last_spared_ = 0;
  Index last_sealed_ = 0;
  OverdueRequests overdue_;
  Index last_overdue_ = 0;
  size_t usual_bytes_ = 0;
  size_t usual_clients_ = 0;
};

}  // namespace tercet::gateway
