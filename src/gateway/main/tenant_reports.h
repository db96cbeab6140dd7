// Answers whose cost a tenant chooses, such as its guest's log. They are printed off the loop, in
// that tenant's turn, and only so many of them may wait.
#pragma once

#include <map>

#include "common/runtime/lifetime.h"
#include "common/runtime/offload.h"
#include "node/core/router.h"

namespace tercet::gateway {

class TenantReports {
 public:
  // As OutboundCaller::offload().
  using Offload = std::function<void(ByteView tenant, Task work, Task done)>;

  explicit TenantReports(Offload offload) : offload_(std::move(offload)) {}

  // If not, it has refused the request.
  bool has_room(const std::string& tenant, const node::Exchange& exchange) const {
    constexpr size_t kMostOfTenant = 16;
    const auto found = under_way_.find(tenant);
    if (found == under_way_.end() || found->second < kMostOfTenant) return true;
    exchange.refuse_for_now("too many of that tenant's answers are being printed: try again");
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
  const Offload offload_;
  std::map<std::string, size_t> under_way_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
