// How to deploy the guest of guests/spy, what to ask of it, and what it answers.
#pragma once

#include "lab/leak/attacks.h"
#include "lab/load/guest_client.h"
#include "tools/client/cluster.h"

namespace tercet::leak {

// Small, so that benchmarks/leak/machine can have hosts that take senders but not the receiver.
constexpr uint32_t kSmallKeyLimit = 1000;
constexpr uint32_t kSmallMemoryMib = 80;

// Larger than a processor's share of any cache.
constexpr const char* kCycleSetting = "CYCLE_MIB=64";

// What a tenant's guest may take in this time. More would wait, and blur the symbols that follow.
size_t allowed_bytes(Duration time);

// So many loads that miss the cache, or rounds of slow code.
load::Message computation(Burden burden, size_t amount);
// About as much as a host gets through in this time.
double work_in(Burden burden, Duration time);
load::Message large_body(size_t bytes);

// The guest's clock has another zero than ours, so an offset means something only beside others.
struct SpyReply {
  RealTime received;
  Duration taken{};  // The guest's clock when it took the request,
  Duration spent{};  // and how much later it answered.
  bool call_failed = false;

  // Empty unless the guest answered.
  static std::optional<SpyReply> read(const Response& response, RealTime received);

  Duration delivery_offset(RealTime sent) const { return taken - sent.time_since_epoch(); }
  Duration release_offset() const { return received.time_since_epoch() - taken - spent; }
};

// A fresh name, which is also its tenant's if it has none: a tenant's guests inherit one another's
// slips.
api::DeployRequest named_afresh(api::DeployRequest deployment, std::string_view role);

// Stops a guest when it goes out of scope.
class DeployedGuest {
 public:
  static Result<std::unique_ptr<DeployedGuest>> deploy(const client::Cluster& cluster,
                                                       const api::DeployRequest& deployment,
                                                       ByteView wasm);
  ~DeployedGuest() { cluster_.stop(status_.name); }

  // As it was when it began to serve.
  const api::GuestView& status() const { return status_; }

 private:
  DeployedGuest(const client::Cluster& cluster, api::GuestView status)
      : cluster_(cluster), status_(std::move(status)) {}

  const client::Cluster& cluster_;
  const api::GuestView status_;
};

std::vector<std::string> seats_of(const api::GuestView& guest);

// How much of a computation `host` gets through in a second. A guest of one copy measures it, since
// the schedule would hide it.
Result<double> measure_work_rate(const client::Cluster& cluster, const std::string& host,
                                 Burden burden, ByteView spy_wasm);

}  // namespace tercet::leak
