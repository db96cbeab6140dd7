// Chooses the deadline that fits the cluster's machines, from how close its guests' steps come.
//
// Every reply pays for a longer deadline, and a slip delays only a few. So the deadline grows only
// while guests are in fact running into debt by late steps. If they went on, they would end on
// rungs, which is far worse.
//
// How far it grows, and when it shrinks, is estimated. Each guest's gateway says what deadline that
// guest needs: see DeadlineMeter. The cluster's is the median of those, taken three times over, so
// that no few can move it:
//
//   over a tenant's guests,   since some are heavy, or are failing over;
//   over tenants,             since one may have many guests, and make them all slow on purpose;
//   over five minutes,        since a flood of some seconds says nothing of the next hour.
//
// Each change is a slip for every guest. A cluster that has just begun to measure has no better
// knowledge to protect, so it may follow after ten seconds. Each later choice comes at a fixed age,
// so that its moment tells nothing: see leak_costs.h. Steps that no deadline would fit are more
// likely a fault than the machines' pace, so those are believed only after the whole five minutes.
//
// A fleet takes over a minute to deploy, and uses up its early choices on idle guests. So in its
// first five minutes a cluster begins afresh if, for ten seconds, it needs twice its deadline.
#pragma once

#include <deque>
#include <map>

#include "controller/policy/guest.h"

namespace tercet::controller {

class DeadlinePolicy {
 public:
  static constexpr Duration kSamplePeriod = 2s;

  explicit DeadlinePolicy(const cluster::DeadlineRecord& record)
      : record_(record), samples_taken_(record.samples) {}

  // Call it once in each period.
  void sample(const std::map<GuestId, Guest>& guests);
  // What etcd should hold. It seldom changes.
  const cluster::DeadlineRecord& record() const { return record_; }

 private:
  bool has_met_its_first_load() const;
  Duration choose(Duration needed_by_spenders) const;

  cluster::DeadlineRecord record_;
  std::deque<Duration> recent_;
  uint32_t samples_taken_;
  uint32_t since_choice_ = 0;  // Or since this leader's election.
};

}  // namespace tercet::controller
