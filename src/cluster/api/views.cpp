#include "cluster/api/views.h"

namespace tercet::api {
namespace {

int64_t nanoseconds(VirtualTime time) { return time.time_since_epoch().count(); }

}  // namespace

std::string name_of(GuestState state) {
  switch (state) {
    case GuestState::kStarted:
      return "starting";
    case GuestState::kServing:
      return "serving";
    case GuestState::kPaused:
      return "paused";
    case GuestState::kHalted:
      return "halted";
    case GuestState::kRecovering:
    case GuestState::kDeposed:
      break;
  }
  return "recovering";
}

LogEntry view(const Output& log) {
  return {log.id, nanoseconds(log.at), std::string(log.payload.view())};
}

DecisionView view(const trace::Decided& decided) {
  DecisionView decision{decided.batch.index, nanoseconds(decided.anchor),
                        nanoseconds(decided.time)};
  for (const trace::HeardProposal& proposal : decided.proposals) {
    decision.proposals.push_back({proposal.host.value, nanoseconds(proposal.time)});
  }
  return decision;
}

}  // namespace tercet::api
