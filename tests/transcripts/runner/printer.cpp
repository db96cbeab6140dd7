#include "transcripts/runner/printer.h"

#include <fmt/ranges.h>

#include <array>
#include <stdexcept>

#include "common/base/overloaded.h"

namespace tercet::transcript {
namespace {

using namespace protocol;

constexpr std::array kTopics = {"seals",  "appends",   "synced",   "saved",   "offers",
                                "copies", "proposals", "medians",  "votes",   "hashes",
                                "runs",   "sessions",  "replicas", "quorums", "states"};
constexpr std::array kCauses = {"no such session", "deposed", "diverged", "rebuilt",
                                "snapshot lost"};

std::string describe_log(const LogStatus& status) {
  if (status.blank()) return status.last == 0 ? "empty" : "only a snapshot";
  return fmt::format("ends with entry {} of epoch {}", status.last, status.runs.back().epoch);
}

std::string describe_suppliers(const Rebuild& order) {
  std::vector<HostId> hosts;
  for (const Member& member : order.suppliers) hosts.push_back(member.host);
  return fmt::format("{}", fmt::join(hosts, " or "));
}

}  // namespace

std::string text_of(VirtualTime time) {
  return fmt::format("{:g}", to_milliseconds(time.time_since_epoch()));
}

void Printer::show(std::span<const std::string> words) {
  topics_.clear();
  hosts_.clear();
  for (const std::string& word : words) {
    const bool is_host = word.size() == 1;
    if (!is_host && std::ranges::count(kTopics, word) == 0) {
      throw std::invalid_argument("no such topic: " + word);
    }
    (is_host ? hosts_ : topics_).insert(word);
  }
}

bool Printer::shows(const std::string& topic, const std::string& who) const {
  return topics_.contains(topic) && (hosts_.empty() || hosts_.contains(who) || who == "gateway");
}

void Printer::print(const std::string& topic, const std::string& who, const std::string& text) {
  if (shows(topic, who)) print_always(who, text);
}

void Printer::print_always(const std::string& who, const std::string& text) {
  lines_ +=
      fmt::format("{:7.2f}  {:<13} {}\n", to_milliseconds(time_.time_since_epoch()), who, text);
}

void Printer::print_arrival(const HostId& to, const ToFollower& message) {
  const auto say = [&](const char* topic, const std::string& text) {
    if (shows(topic, to.value)) print_always("gateway -> " + to.value, text);
  };
  std::visit(
      Overloaded{
          [&](const Fence&) { say("sessions", "Fence"); },
          [&](const Fetch&) { say("sessions", "Fetch"); },
          [&](const FetchEarlier&) { say("sessions", "FetchEarlier"); },
          [&](const Rebuild& order) {
            say("sessions", fmt::format("Rebuild: get checkpoint {} or later from {}",
                                        order.at_least, describe_suppliers(order)));
          },
          [&](const Follow& follow) {
            say("sessions", fmt::format("Follow: keep your log up to entry {}", follow.keep));
          },
          [&](const Append& append) {
            say("appends", fmt::format("Append {}", append.entry.index));
          },
          [&](const Admit& admit) {
            say("sessions", admit.proposes ? "Admit" : "Admit: but do not propose");
          },
          [&](const Supply& supply) { say("sessions", "Supply to " + supply.to.value); },
          [&](const Peers&) { say("sessions", "Peers"); },
          [&](const DropSpare&) { say("spares", "DropSpare"); },
          [&](const SnapshotSize&) { say("sessions", "SnapshotSize"); },
          [&](const StandBy&) { say("sessions", "StandBy"); },
          [&](const Rewind&) { say("sessions", "Rewind"); },
          [&](const SwapNotice& notice) {
            say("sessions", fmt::format("SwapNotice: {} for {}", notice.learner, notice.leaver));
          },
      },
      message);
}

void Printer::print_arrival(const HostId& from, const ToSequencer& message) {
  const std::string who = from.value + " -> gateway";
  const auto say = [&](const std::string& text) {
    if (shows("sessions", from.value)) print_always(who, text);
  };
  std::visit(Overloaded{
                 [&](const LogStatus& status) {
                   say(fmt::format("LogStatus: {}, {}intact, {}whole", describe_log(status),
                                   status.intact ? "" : "not ", status.whole ? "" : "not "));
                 },
                 [&](const Fetched& fetched) {
                   say(fmt::format("Fetched: {} entries", fetched.entries.size()));
                 },
                 [&](const Progress& progress) {
                   const std::string text = describe(from, progress);
                   if (!text.empty()) print_always(who, "Progress: " + text);
                 },
                 [&](const Work&) {},
                 [&](const Noted&) { say("Noted"); },
                 [&](const NoSnapshot&) { say("NoSnapshot"); },
                 [&](const Lost& lost) {
                   say(fmt::format("Lost: {}", kCauses.at(static_cast<size_t>(lost.cause))));
                 },
             },
             message);
}

std::string Printer::describe(const HostId& from, const Progress& progress) const {
  std::vector<std::string> parts;
  const auto add = [&](const char* topic, std::string text) {
    if (shows(topic, from.value)) parts.push_back(std::move(text));
  };
  add("synced", fmt::format("synced {}", progress.synced));
  for (const Proposal& proposal : progress.proposals) {
    add("proposals",
        fmt::format("proposes {} for batch {}", text_of(proposal.time), proposal.batch));
  }
  for (const Output& output : progress.outputs) {
    add("copies", fmt::format("reply \"{}\"", output.payload.view()));
  }
  for (const Checkpoint& hash : progress.hashes) {
    add("hashes", fmt::format("checkpoint {} has hash {}", hash.index, hash.hash.low));
  }
  if (progress.offer) add("offers", "offers the next anchors");
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace tercet::transcript
