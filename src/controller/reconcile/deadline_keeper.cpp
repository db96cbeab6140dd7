#include "controller/reconcile/deadline_keeper.h"

#include "cluster/records/keys.h"

namespace tercet::controller {

using namespace cluster;

DeadlineKeeper::DeadlineKeeper(const Context& context, const Mirror& mirror, CommitChain& chain,
                               const ClusterState& state)
    : context_(context),
      chain_(chain),
      state_(state),
      policy_(context.read<DeadlineRecord>(mirror.get(keys::kDeadline))
                  .if_sound()
                  .value_or(DeadlineRecord{})) {
  // The deadline is then measured afresh, as in a new cluster.
  if (context.read<DeadlineRecord>(mirror.get(keys::kDeadline)).is_damaged()) {
    chain_.append({{keys::kDeadline, print_record(policy_.record())}});
  }
}

void DeadlineKeeper::tick() {
  if (context_.loop.now() < next_sample_) return;
  next_sample_ = context_.loop.now() + DeadlinePolicy::kSamplePeriod;
  const DeadlineRecord before = policy_.record();
  policy_.sample(state_.guests());
  if (policy_.record() == before) return;
  if (deadline() != before.deadline) {
    context_.log(fmt::format("the cluster's deadline changes from {} to {} ms",
                             to_milliseconds(before.deadline), to_milliseconds(deadline())));
  }
  chain_.append({{keys::kDeadline, print_record(policy_.record())}});
}

}  // namespace tercet::controller
