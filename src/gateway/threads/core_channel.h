// Where one client thread and the core thread meet: once a tick for requests, and once for answers.
//
// Each side fills a buffer of its own and swaps it in, so a request costs no lock and the buffers
// go round.
#pragma once

#include <mutex>
#include <vector>

#include "gateway/requests/answer.h"

namespace tercet::gateway {

// Names a request within its client thread, until it has been answered.
using Ticket = uint32_t;

struct RequestParcel {
  struct Item {
    GuestId guest;
    Ticket ticket = 0;
    Await await = Await::kReply;
    Arrival arrival;
    bool is_large = false;  // Its body is in `large_bodies`.
  };

  std::vector<Item> items;
  Bytes inputs;                           // An encoded ClientInput for each.
  std::vector<SharedBytes> large_bodies;  // In the order of their items.
  std::vector<GuestId> shed;              // One for each request that the client thread refused.
  std::vector<Withdrawal> withdrawals;    // Of these requests, or of earlier ones.

  bool empty() const { return items.empty() && shed.empty() && withdrawals.empty(); }
  void clear();
};

struct TicketedAnswer {
  Ticket ticket = 0;
  KeptAnswer kept;
};

class CoreChannel {
 public:
  // For the client thread.

  // Empties `parcel`. All that arrived before `read_until` has now been given: RealTime::max() if
  // the thread expects nothing more. True if the core thread must be woken.
  bool give(RequestParcel& parcel, RealTime read_until);
  // It has had a request again, and the core thread should wait for it on each tick.
  void resume();
  // Of inputs that the core thread had yet to take at the last give().
  size_t backlog() const { return backlog_; }
  // Into an empty vector.
  void take(std::vector<TicketedAnswer>& answers);

  // For the core thread.

  // Into an empty parcel.
  void take(RequestParcel& parcel);
  // If not, the next give() asks for a wake-up.
  bool has_taken_until(RealTime tick);
  // Empties `answers`.
  void give(std::vector<TicketedAnswer>& answers);

 private:
  std::mutex mutex_;
  RequestParcel requests_;
  RealTime read_until_ = RealTime::max();
  bool is_awaited_ = false;
  std::vector<TicketedAnswer> answers_;

  size_t backlog_ = 0;  // The client thread's own.
};

}  // namespace tercet::gateway
