// A controller takes the lead by rewriting the pulse key, on condition that it is still as this
// controller last saw it. It tries when the pulse has stood still for a while. No clock matters for
// safety: see commit_chain.h.
#pragma once

#include <functional>

#include "cluster/membership/mirror.h"
#include "common/runtime/lifetime.h"

namespace tercet::controller {

class Election {
 public:
  // The mirror then holds all that earlier leaders wrote, since it held their last pulse.
  using OnElected = std::function<void(cluster::PulseRecord pulse, Store::Revision term,
                                       const std::string& reason)>;

  Election(const cluster::Context& context, cluster::Mirror& mirror,
           const cluster::ControllerRecord& self, OnElected on_elected);

  // What is known of the leader, beside its pulse.
  enum class Incumbent {
    kAnswers,
    kBusy,         // With the repair of many lost nodes.
    kSilent,       // To this controller.
    kLateForMost,  // Most nodes get timely answers from this controller, and not from it.
  };

  // Call it often while this controller does not lead.
  void consider(Incumbent incumbent);
  // Gives the others the first chance.
  void stand_back();

 private:
  bool has_older_rival() const;
  void stand(const Store::Item& seen, cluster::PulseRecord pulse, std::string reason);

  const cluster::Context& context_;
  cluster::Mirror& mirror_;
  const cluster::ControllerRecord& self_;
  const OnElected on_elected_;
  Store::Revision seen_ = 0;
  RealTime seen_at_;
  RealTime next_complaint_ = RealTime::min();
  RealTime not_before_;
  RealTime next_challenge_;
  bool standing_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
