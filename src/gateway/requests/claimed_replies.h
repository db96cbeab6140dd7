// The replies that a guest's last gateway still owes its clients after a planned move.
//
// A payment may wait a minute for its bank, and a move cannot. So the last gateway keeps that
// client's connection, and claims its reply from this one as it would pass a request on. The guest
// may make the reply before the claim has come, so at first every earlier input's reply is kept.
//
// Slow hosts may not have saved a request by the move, and only this gateway learns its fate. If
// the adopted log has it, it is answered like any other. If not, it has never run and its id may
// now be a stranger's. The claimant is then told kNeverSaved, and passes the request on as a new
// one.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "common/base/format_rules.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {

// A gateway of format 5 takes every claim to be of a saved input.
constexpr format_rules::Rule claims_unsaved_inputs{Format::kSixth};

constexpr ByteView kNeverSaved = "the guest moved before the request was saved";

struct ReplyClaim {
  Epoch epoch;  // The claimant's.
  InputId input = 0;
  Duration time_left{};

  TERCET_FIELDS(epoch, input, time_left)
};

class ClaimedReplies {
 public:
  struct UnsavedRequest {
    SharedBytes input;  // Encoded.
    Await await;
    Arrival arrival;
  };
  struct Claimant {
    InputId input;
    RealTime deadline;
    Respond respond;
    bool has_reply = false;                 // It was voted.
    std::optional<UnsavedRequest> unsaved;  // Only on the gateway that sealed it.
  };

  // Claims are taken until then.
  explicit ClaimedReplies(std::optional<RealTime> open_until) : open_until_(open_until) {}

  bool may_claim(InputId input) const { return open_until_ && !claimants_.contains(input); }
  // Returns its reply, if that has been voted. Requires: may_claim().
  std::optional<Output> add(Claimant claimant);

  // These three are for inputs of earlier epochs.
  bool awaits_reply(InputId input) const;
  // False if nobody has claimed it yet.
  bool on_voted(const Output& reply);
  // Null if its claimant has been answered meanwhile.
  Respond take(InputId input);

  // `own` is the first input of this epoch whose reply is awaited.
  InputId first_awaited(InputId own) const;
  bool is_empty() const { return claimants_.empty(); }
  std::optional<RealTime> next_deadline() const;
  // Removes those whose deadline is not after `now`.
  std::vector<Claimant> take_overdue(RealTime now);
  // Removes the claimants of inputs that the adopted log lacks.
  std::vector<Claimant> take_unadopted(Index epoch_start);

 private:
  // Twice what a replica keeps of the replies that it has sent, and one large reply.
  static constexpr size_t kMaxUnclaimedBytes = 32 << 20;

  std::optional<RealTime> open_until_;
  std::map<InputId, Claimant> claimants_;
  RealTime first_deadline_ = RealTime::max();  // None of theirs is earlier.
  std::map<InputId, Output> unclaimed_;
  size_t unclaimed_bytes_ = 0;
};

}  // namespace tercet::gateway
