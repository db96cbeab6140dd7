// Where uploads that other gateways have passed on wait for their guest's allowance of bytes.
//
// Each gateway reads a guest's uploads at the whole allowance, since it may be the only one in use.
// Behind a balancer, three gateways so read 3 s of uploads in 1 s, and the owner must keep the
// rest.
#pragma once

#include <deque>
#include <map>

#include "common/spec/spec.h"
#include "gateway/relay/relay_listener.h"

namespace tercet::gateway {

class UploadLines {
 public:
  static constexpr Duration kLongestWait = 10s;
  // For all guests. Each may have as much as is still free, so one takes half at most.
  static constexpr size_t kMaxBytes = 192 << 20;
  static constexpr ByteView kOverAllowance = "over the guest's allowance of bytes";

  // Relay::Handler::admits.
  using Admits = std::function<bool(GuestId, size_t bytes, Duration waited)>;
  using Deliver = std::function<void(const PassedRequest&, AcceptedToken, Respond)>;

  UploadLines(Loop& loop, Admits admits, Deliver deliver);

  // Whether an earlier request of its connection waits, which it must not overtake.
  bool has_one_ahead_of(const PassedRequest& request) const;
  // Delivers the request in its turn, or else refuses it.
  void add(const PassedRequest& request, AcceptedToken token, uint32_t bandwidth_mib,
           Respond respond);
  void withdraw(const Withdrawal& withdrawal);

 private:
  struct Waiter {
    PassedRequest request;  // Without its input.
    Bytes input;            // Encoded.
    size_t size = 0;        // What it takes of the allowance.
    AcceptedToken token;
    RealTime since;
    Respond respond;

    size_t memory() const { return input.size() + sizeof(Waiter); }
  };
  struct Line {
    std::deque<Waiter> waiters;
    std::map<uint64_t, size_t> count_by_connection;
    size_t bytes = 0;
  };

  void advance();
  void advance(Line& line);
  void count_out(Line& line, const Waiter& waiter);

  Loop& loop_;
  const Admits admits_;
  const Deliver deliver_;
  std::map<GuestId, Line> lines_;
  size_t bytes_ = 0;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::gateway
