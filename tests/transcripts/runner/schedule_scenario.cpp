#include "transcripts/runner/schedule_scenario.h"

#include <functional>

#include "transcripts/runner/words.h"

namespace tercet::transcript {

void ScheduleScenario::execute(const std::string& command, Words arguments) {
  const auto argument = [&] {
    require(arguments.size() == 1, "it takes one argument");
    return arguments.front();
  };
  const std::map<std::string, std::function<void()>> commands = {
      {"start", [&] { start(arguments); }},
      {"wait",
       [&] {
         for (const auto end = now_ + parse_duration(argument()); now_ < end;) pass_a_tick();
       }},
      {"lag", [&] { lag_ = parse_duration(argument()); }},
      {"stall", [&] { stalled_until_ = now_ + parse_duration(argument()); }},
      {"deadline", [&] { schedule_.value().on_cluster_deadline(parse_duration(argument())); }},
      {"new-gateway", [&] { new_gateway(); }},
  };
  require(commands.contains(command), "no such command");
  commands.at(command)();
}

void ScheduleScenario::start(Words options) {
  for (const std::string& option : options) {
    require(option.starts_with("burst="), "no such option");
    timing_.slip_burst = std::stoi(option.substr(option.find('=') + 1));
  }
  new_gateway();
}

// All that it knows of the last one is in the log.
void ScheduleScenario::new_gateway() {
  schedule_.emplace(timing_, VirtualTime{});
  slips_ = {};
  if (last_entry_.index > 0) schedule_->adopt(last_entry_);
  last_entry_ = {.index = last_entry_.index + 1, .anchor = now_};
  schedule_->begin_epoch(last_entry_);
  schedule_->on_executed(last_entry_.index, next_to_leave_);
}

void ScheduleScenario::pass_a_tick() {
  printer_.set_time(now_);
  schedule_.value().on_tick({.can_seal = true}, now_);
  last_entry_ = {
      .index = last_entry_.index + 1, .anchor = now_, .inputs = SharedBytes(Bytes(1, '\0'))};
  schedule_->stamp(last_entry_);
  under_way_.push_back({now_, std::max(now_, stalled_until_) + lag_});
  show_changes();

  now_ += timing_.tick;
  for (; next_to_judge_ + schedule_->deadline() < now_; next_to_judge_ += timing_.tick) {
    judge(next_to_judge_);
  }
}

void ScheduleScenario::judge(VirtualTime step) {
  const VirtualTime instant = step + schedule_->deadline();
  printer_.set_time(instant);
  for (; !under_way_.empty() && under_way_.front().arrives <= instant; under_way_.pop_front()) {
    schedule_->on_reached(under_way_.front().step + timing_.tick);
  }
  const VirtualTime due =
      schedule_->release_outputs(step, round_down(instant, timing_.tick), next_to_leave_);
  show_changes();
  if (due <= next_to_leave_) return;

  const VirtualTime newest = round_down(due, timing_.tick);
  const VirtualTime oldest = std::exchange(next_to_leave_, newest + timing_.tick);
  if (std::exchange(wait_, instant - newest) == wait_ && oldest == newest) return;
  printer_.print_always(
      "replies",
      fmt::format(
          "of {} leave; on rung {}, each waits {:g} ms",
          oldest == newest ? "step " + text_of(newest)
                           : "steps " + text_of(oldest) + " to " + text_of(newest),
          schedule_->rung(step),
          to_milliseconds(schedule_->deadline() + wait_on(timing_, schedule_->rung(step)))));
}

void ScheduleScenario::show_changes() {
  const protocol::SlipBudget& budget = schedule_->budget();
  for (const SlipType& type : kSlipTypes) {
    uint64_t& shown = slips_.at(static_cast<size_t>(type.kind));
    for (; shown < budget.slips_of(type.kind); ++shown) {
      printer_.print_always("slip",
                            fmt::format("{}; the guest owes {}", type.name, budget.owed(now_)));
    }
  }
}

}  // namespace tercet::transcript
