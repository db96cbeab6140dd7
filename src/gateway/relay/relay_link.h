// One link between two gateways, at either end: its frames, its clock, and whether it is alive.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "common/base/codec.h"
#include "common/exchange/large_body.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "gateway/relay/messages.h"
#include "gateway/relay/peer_clock.h"

namespace tercet::gateway {

// All guests share it. So large messages go in slices, guest by guest in turn, and more slowly than
// the link could take them: then no guest's small message waits behind another's large one.
class RelayLink {
 public:
  static constexpr Duration kBeat = 250ms;
  // After so long a silence it is passed nothing, since that could only end as "unknown".
  static constexpr Duration kDoubt = 750ms;
  static constexpr Duration kLost = 2s;

  struct Handler {
    // Anything but a slice. Its views lie in `owner`.
    std::function<void(const RelayMessage&, const SharedBytes& owner)> on_message;
    // The last call. Only this one may destroy the link.
    Task on_lost;
    Task on_usable;  // Optional.
  };

  RelayLink(Loop& loop, std::unique_ptr<Link> link, Duration allowance, Handler handler);

  // The peer has been heard lately, and takes requests.
  bool is_usable() const;
  bool is_in_doubt() const { return loop_.now() - heard_at_ >= kDoubt; }
  // For a message of about this size. Others' large messages keep no small one out. A large one
  // also needs room in its guest's allowance.
  bool has_room(GuestId guest, size_t size) const;
  Duration lag() const { return clock_.lag(); }

  // When a message of this size, which was ready at `ready`, is due at the other end. That depends
  // on nothing but this guest's own messages, and its `bandwidth_mib`.
  RealTime allow_for(GuestId guest, uint32_t bandwidth_mib, size_t size, RealTime ready);
  // One guest's messages keep their order.
  void send(GuestId guest, const RelayMessage& message);
  // The same, but a large `body` that lies in `owner` is not copied. It must be part of `message`.
  template <class Message>
  void send(GuestId guest, Message& message, ByteView& body, const SharedBytes* owner) {
    if (!owner || !is_large(body.size())) return send(guest, message);
    const SharedBytes shared = owner->slice(std::exchange(body, "?"));
    const Bytes with_a_byte = encode(RelayMessage(message));
    body = {};
    send_around(guest, encode(RelayMessage(message)), with_a_byte, shared);
  }
  void announce_leaving();

 private:
  struct Part {
    SharedBytes bytes;
    bool ends_message = true;
  };
  struct SliceQueue {
    std::deque<Part> parts;
    size_t sent = 0;  // Of the first.
  };
  struct Allowed {
    RealTime until;
    int64_t haste = 1;  // How many times the usual bandwidth its guest has.
  };

  bool must_slice(GuestId guest, size_t size) const;
  void send_around(GuestId guest, ByteView bodiless, ByteView with_a_byte, const SharedBytes& body);
  void flush_soon();
  void flush();
  int64_t greatest_haste() const;
  void send_slices();
  void beat();
  void receive(const SharedBytes& frame);
  bool deliver(const RelayMessage& message, const SharedBytes& frame);
  void lose();

  Loop& loop_;
  const std::unique_ptr<Link> link_;
  const Duration allowance_;
  const Handler handler_;
  PeerClock clock_;

  Bytes unsent_;  // Encoded messages.
  std::map<GuestId, SliceQueue> to_slice_;
  size_t bytes_to_slice_ = 0;
  GuestId last_sliced_;
  std::map<GuestId, Allowed> slices_due_;
  std::map<GuestId, Bytes> partial_;

  const std::unique_ptr<Timer> beat_timer_;
  const std::unique_ptr<Timer> slice_timer_;
  RealTime heard_at_;
  bool was_heard_ = false;
  bool flushing_soon_ = false;
  bool is_leaving_ = false;
  bool peer_is_leaving_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
