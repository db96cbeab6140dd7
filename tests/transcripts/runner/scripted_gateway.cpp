#include "transcripts/runner/scripted_gateway.h"

#include <fmt/ranges.h>

#include <array>

#include "common/base/overloaded.h"

namespace tercet::transcript {
namespace {

using namespace protocol;

constexpr std::array kGuestStates = {"recovering", "started", "serving",
                                     "paused",     "halted",  "deposed"};
constexpr std::array kReplicaStates = {"voting", "slow", "catching up", "stalled", "down"};

std::string describe_entry(const Entry& entry) {
  std::string text =
      fmt::format("seals entry {} with anchor {}", entry.index, text_of(entry.anchor));
  if (entry.is_batch()) text += fmt::format(", input +{}", entry.inputs.view());
  for (const Decision& decision : entry.decisions) {
    text += fmt::format(", batch {} is due at {}", decision.batch, text_of(decision.time));
  }
  if (entry.checkpoint) text += ", checkpoint";
  if (entry.agreed) {
    text += fmt::format(", checkpoint {} has hash {}", entry.agreed->index, entry.agreed->hash.low);
  }
  return text;
}

std::string describe_median(const trace::Decided& decided) {
  std::vector<std::string> heard;
  for (const auto& [host, time] : decided.proposals) {
    heard.push_back(fmt::format("{} {}", host, text_of(time)));
  }
  return fmt::format("decides {} for batch {}, from {}: {}", text_of(decided.time),
                     decided.batch.index, decided.ahead ? "offers" : "proposals",
                     fmt::join(heard, ", "));
}

std::string describe_quorum(const trace::Seated& seated) {
  std::string text = fmt::format("needs two of {}", fmt::join(seated.seats, " "));
  if (seated.next_seats.empty()) return text;
  return text + fmt::format(", and two of {}", fmt::join(seated.next_seats, " "));
}

}  // namespace

ScriptedGateway::ScriptedGateway(const GuestSpec& spec, const Assignment& assignment,
                                 Duration checkpoint_age, Printer& printer)
    : tick_(spec.timing.tick),
      printer_(printer),
      sequencer_(spec, assignment, "the log key", {checkpoint_age, 0ms}, *this) {
  sequencer_.set_trace_sink(this);
}

bool ScriptedGateway::submit(const std::string& number, RealTime now) {
  return !std::exchange(waiting_, {{number, now}});
}

void ScriptedGateway::poll(RealTime now) {
  sequencer_.poll({now, WallTime(now.time_since_epoch())});
  print_states(now);
  seal(now);
}

void ScriptedGateway::seal(RealTime now) {
  sequencer_.on_tick(now);
  const RealTime tick = round_down(now, tick_);
  if (!waiting_ || waiting_->since >= tick || !sequencer_.takes_batch(now)) {
    return sequencer_.seal_if_needed(now);
  }
  const Entry& batch = sequencer_.seal({SharedBytes(waiting_->number), 1}, now);
  awaited_.insert(input_id(batch.index, 0));
  waiting_.reset();
}

void ScriptedGateway::send(const Member& to, Session session, const ToFollower& message) {
  // Only the messages show every entry, since the sequencer seals some of its own accord.
  const auto* append = std::get_if<Append>(&message);
  if (append && append->entry.epoch == session.epoch && append->entry.index > last_sealed_) {
    last_sealed_ = append->entry.index;
    print("seals", describe_entry(append->entry));
  }
  mail_[to.host].emplace_back(session, message);
}

void ScriptedGateway::on_voted(Output output) {
  awaited_.erase(output.id);
  print("votes", fmt::format("passes reply \"{}\"", output.payload.view()));
}

void ScriptedGateway::record(GuestId, const trace::Event& event) {
  std::visit(Overloaded{
                 [&](const trace::Decided& decided) { print("medians", describe_median(decided)); },
                 [&](const trace::Saved& saved) {
                   print("saved", fmt::format("counts batch {} as saved", saved.batch.index));
                 },
                 [&](const trace::Diverged& diverged) {
                   print("votes", fmt::format("finds that {} has diverged", diverged.host));
                 },
                 [&](const trace::Seated& seated) {
                   print_change("quorums", "quorum", describe_quorum(seated));
                 },
                 [](const auto&) {},
             },
             event);
}

void ScriptedGateway::print_states(RealTime now) {
  const GuestReport report = sequencer_.report(now);
  for (const ReplicaReport& replica : report.replicas) {
    const char* state = kReplicaStates.at(static_cast<size_t>(replica.state));
    print_change("states", replica.host.value,
                 fmt::format("reports {} as {}", replica.host, state));
  }
  const char* state = kGuestStates.at(static_cast<size_t>(report.state));
  print_change("states", "guest", fmt::format("reports the guest as {}", state));
  print_change("quorums", "swap", report.wants_swap ? "asks for the swap" : "");
}

void ScriptedGateway::print_change(const std::string& topic, const std::string& subject,
                                   const std::string& text) {
  if (std::exchange(said_[subject], text) != text && !text.empty()) print(topic, text);
}

}  // namespace tercet::transcript
