// Answers whose cost a tenant chooses, such as its guest's log. They are printed off the loop, in
// that tenant's turn, and only so many of them may wait.
#pragma once

#include <map>

#include "common/base/loop_shares.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/offload.h"
#include "node/core/router.h"

namespace tercet::gateway {

class TenantReports {
 public:
  // As OutboundCaller::offload().
  using Offload = std::function<void(ByteView tenant, Task work, Task done)>;

  TenantReports(Loop& loop, Offload offload) : loop_(loop), offload_(std::move(offload)) {}

  // For all that a request about one of that tenant's guests does on the loop.
  void charge_for(const std::string& tenant, const Task& work) {
    shares_.charge_for(tenant, loop_.now(), work);
  }

  // If not, it has refused the request.
  bool has_room(const std::string& tenant, const node::Exchange& exchange) const {
    constexpr size_t kMostOfTenant = 16;
    const auto found = under_way_.find(tenant);
    const bool has_a_place = found == under_way_.end() || found->second < kMostOfTenant;
    if (has_a_place && shares_.has_left(tenant, loop_.now())) return true;
    exchange.refuse_for_now("that tenant has asked for too much of late: try again");
    return false;
  }

  // Requires has_room(). `print` gives JSON.
  void send(const std::string& tenant, const node::Exchange& exchange,
            std::function<Bytes()> print) {
    ++under_way_[tenant];
    const auto answer = [this, tenant, exchange](const Bytes& printed) {
      if (--under_way_.at(tenant) == 0) under_way_.erase(tenant);
      exchange.reply_bytes("application/json", printed);
    };
    Job job = make_job(std::move(print), lifetime_.guard(answer));
    offload_(tenant, std::move(job.work), std::move(job.done));
  }

 private:
  Loop& loop_;
  const Offload offload_;
  LoopShares shares_;
  std::map<std::string, size_t> under_way_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
