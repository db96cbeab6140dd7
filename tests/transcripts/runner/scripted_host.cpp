#include "transcripts/runner/scripted_host.h"

#include <fmt/ranges.h>

namespace tercet::transcript {

using namespace protocol;

void ScriptedHost::start(const GuestSpec& spec, const Assignment& assignment) {
  FollowerLog found;
  for (const LogRecord& written : records_) TERCET_CHECK(replay(found, written, 0));
  Follower::Effects& effects = *this;
  follower_.emplace(spec, assignment.epoch, std::move(found), snapshot_.checkpoint, effects);
  follower_->tracer().set_trace_sink(this);
  reassign(assignment);
}

void ScriptedHost::crash() {
  follower_.reset();
  unsynced_.clear();
  has_unsynced_notice_ = false;
  to_store_.reset();
  to_install_.reset();
  replica_.reset();
  restoring_ = false;
  taken_.clear();
  mail_.clear();
}

void ScriptedHost::wipe() {
  records_.clear();
  snapshot_ = {};
}

void ScriptedHost::reassign(const Assignment& assignment) {
  if (!is_up()) return;
  follower_->promise(assignment.epoch);
  follower_->note_config_version(assignment.version);
}

void ScriptedHost::receive(Session session, ToFollower message, RealTime now) {
  printer_.print_arrival(id_, message);
  if (const auto lost = follower_->refusal(session, message)) return send(session, *lost);
  follower_->receive(session, std::move(message), {now});
}

void ScriptedHost::lose_link() {
  mail_.clear();
  if (is_up()) follower_->end_session();
}

Ticket ScriptedHost::write_notice(const SwapNotice&) {
  has_unsynced_notice_ = true;
  return ticket_;
}

bool ScriptedHost::sync() {
  if (std::exchange(has_unsynced_notice_, false) || !unsynced_.empty()) {
    std::ranges::move(std::exchange(unsynced_, {}), std::back_inserter(records_));
    follower_->on_synced(ticket_++);
  } else if (to_store_) {
    snapshot_ = *std::exchange(to_store_, std::nullopt);
    print("replicas", fmt::format("stores checkpoint {}", snapshot_.checkpoint.index));
    follower_->on_stored(snapshot_.checkpoint);
  } else if (to_install_) {
    snapshot_ = *std::exchange(to_install_, std::nullopt);
    follower_->on_installed(snapshot_.checkpoint);
    restore_replica();
  } else {
    return false;
  }
  return true;
}

bool ScriptedHost::run() {
  if (std::exchange(restoring_, false)) {
    replica_ = snapshot_.state;
    const Checkpoint& from = snapshot_.checkpoint;
    print("replicas", from.is_genesis()
                          ? "starts its replica from the beginning"
                          : fmt::format("starts its replica from checkpoint {}", from.index));
    follower_->on_replica_ready();
    return true;
  }
  const auto plan = is_up() ? follower_->next_plan() : std::nullopt;
  if (plan) apply(*plan);
  return plan.has_value();
}

void ScriptedHost::apply(const ApplyPlan& plan) {
  Follower::Outcome outcome{.executed = plan.through, .demand = {.lifecycle = Lifecycle::kReady}};
  const auto run_to = [&](VirtualTime time) {
    for (const Output& reply : replica_->run_to(time)) {
      print("runs", fmt::format("gives its guest batch {} at {}, and the total is {}",
                                batch_of(reply.id), text_of(reply.at), reply.payload.view()));
      outcome.outputs.push_back(reply);
    }
  };
  for (const Action& action : plan.actions) {
    if (const auto* delivery = std::get_if<Delivery>(&action))
      replica_->waiting.push_back(*delivery);
    if (const auto* mark = std::get_if<Mark>(&action)) {
      run_to(mark->time);
      taken_[mark->entry.index] = *replica_;
      outcome.hashes.push_back({mark->entry.index, mark->entry.epoch, {replica_->total}});
    }
  }
  run_to(plan.horizon);
  if (!replica_->waiting.empty()) outcome.demand.next_activity = replica_->waiting.front().time;
  follower_->on_outcome(std::move(outcome));
}

bool ScriptedHost::report(RealTime now) {
  if (!is_up() || follower_->next_report().value_or(RealTime::max()) > now) return false;
  follower_->report(now);
  return true;
}

std::string ScriptedHost::describe_log() const {
  if (!is_up()) return "is down";
  const FollowerLog& log = follower_->log();
  std::vector<std::string> entries;
  for (Index index = log.first(); index <= log.last(); ++index) {
    const Entry& entry = log[index];
    const std::string input = entry.is_batch() ? fmt::format("(+{})", entry.inputs.view()) : "";
    entries.push_back(fmt::format("{}@{}{}", index, entry.epoch, input));
  }
  return fmt::format("log: {}", fmt::join(entries, " "));
}

Ticket ScriptedHost::write(const LogRecord& record) {
  unsynced_.push_back(record);
  return ticket_;
}

void ScriptedHost::send(Session session, const ToSequencer& message) {
  mail_.emplace_back(session, message);
}

void ScriptedHost::install_snapshot(const Rebuild& order) {
  if (order.suppliers.empty()) return;
  const HostId& supplier = order.suppliers.front().host;
  to_install_ = peers_.at(supplier).snapshot_;
  print("replicas",
        fmt::format("fetches checkpoint {} from {}", to_install_->checkpoint.index, supplier));
}

void ScriptedHost::store(const Checkpoint& checkpoint) {
  to_store_ = {checkpoint, taken_.at(checkpoint.index)};
}

void ScriptedHost::record(GuestId, const trace::Event& event) {
  if (const auto* truncated = std::get_if<trace::Truncated>(&event)) {
    print("replicas", fmt::format("drops its entries after {}", truncated->last));
  }
}

}  // namespace tercet::transcript
