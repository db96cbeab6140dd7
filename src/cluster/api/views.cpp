#include "cluster/api/views.h"

namespace tercet::api {
namespace {

int64_t nanoseconds(VirtualTime time) { return time.time_since_epoch().count(); }

std::optional<FeedView> feed_view(const FeedStatus& feed) {
  constexpr std::array kStates{"off", "current", "behind", "beginning", "copying", "damaged"};
  if (feed.state == FeedStatus::State::kOff) return std::nullopt;
  return FeedView{kStates.at(static_cast<size_t>(feed.state) % kStates.size()),
                  feed.state == FeedStatus::State::kCurrent
                      ? std::nullopt
                      : std::optional(to_seconds(feed.behind_since.time_since_epoch())),
                  feed.backlog_percent,
                  feed.failures,
                  feed.last_status,
                  feed.copied_keys,
                  feed.gaps};
}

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

UsageView view(const Usage& usage) {
  UsageView shown{usage.mips, slowed_mips(usage.mips, usage.slowdown), usage.instructions};
  for (const auto& [status, by_guest, count] : usage.answers) {
    shown.answers.push_back({status, by_guest, count});
  }
  shown.calls = usage.calls;
  for (const auto& [status, count] : usage.call_results)
    shown.call_results.push_back({status, count});
  shown.memory_used_percent = usage.fill.memory_percent;
  shown.data_used_percent = usage.fill.data.used_percent;
  shown.store_full = usage.fill.data.store_is_full;
  shown.key_fill_percent = usage.fill.keys_percent;
  shown.feed = feed_view(usage.fill.feed);
  shown.held_replies = usage.held_replies.count;
  shown.held_replies_ms = to_milliseconds(usage.held_replies.total);
  shown.held_calls = usage.held_calls.count;
  shown.held_calls_ms = to_milliseconds(usage.held_calls.total);
  for (const Usage::Second& second : usage.seconds) {
    shown.seconds.push_back({second.answers, second.client_errors, second.server_errors,
                             second.instructions, second.held,
                             to_milliseconds(second.longest_hold)});
  }
  return shown;
}

DecisionView view(const trace::Decided& decided) {
  DecisionView decision{decided.batch.index, nanoseconds(decided.anchor),
                        nanoseconds(decided.time)};
  for (const trace::HeardProposal& proposal : decided.proposals) {
    decision.proposals.push_back({proposal.host.value, nanoseconds(proposal.time)});
  }
  return decision;
}

DeadlineTrialsView view(const DeadlineTrials& trials) {
  DeadlineTrialsView shown{.tick_ms = to_milliseconds(trials.timing.tick),
                           .delay_ms = to_milliseconds(trials.timing.delay),
                           .deadline_ms = to_milliseconds(trials.timing.deadline),
                           .slip_refill_ms = to_milliseconds(trials.timing.slip_refill),
                           .epoch = trials.epoch.value,
                           .counted_for_ms = to_milliseconds(trials.counted_for),
                           .steps = trials.steps,
                           .late_steps = trials.late_steps,
                           .as_it_was = {trials.as_it_was.begin(), trials.as_it_was.end()}};
  for (const Duration deadline : kTrialDeadlines) {
    shown.deadlines_ms.push_back(to_milliseconds(deadline));
  }
  for (const auto& [host, slips] : trials.without) {
    shown.without.push_back({host.value, {slips.begin(), slips.end()}});
  }
  return shown;
}

}  // namespace tercet::api
