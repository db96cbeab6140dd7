#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "common/base/json.h"
#include "common/base/json_members.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/review.h"
#include "tools/tenant/secrets.h"
#include "tools/tenant/shards.h"

namespace tercet::cli {
namespace {

struct CallsArguments {
  std::string name;
  std::string send;
  std::string answer;
  std::string decisions_file;
  bool all = false;
  std::optional<uint32_t> status;
  std::string body;
  bool release = false;
  bool accept_keys = false;
  bool accept_timers = false;
  bool json = false;
};

void print_held_calls(const std::string& name, const api::HeldCallsView& view) {
  if (!view.awaits_review) return fmt::print("{} awaits no review, and its calls leave.\n", name);
  for (const api::HeldCallView& call : view.calls) {
    fmt::print("{}: {} {}{}\n{}\n{}\n\n", call.number, harmless(call.method), harmless(call.url),
               call.was_open ? " (open before the restore: probably sent, under the same key)" : "",
               harmless(call.headers), harmless(call.body));
  }
  if (view.calls.size() < view.held) fmt::print("--all lists the others.\n");
  const bool is_short = view.hold == "possible-loss";
  if (is_short) {
    fmt::print(
        "{0} knows every call that was made, but may lack its last replies. `tercet history` "
        "names the moment to which it went back.\n",
        name);
  }
  fmt::print(
      "{} held. {}\n", counted(view.held, "call is", "calls are"),
      view.held == 0 || is_short
          ? "--release lets the guest serve, and call freely."
          : "Give --send N, or --answer N with --status and --body. N may be as 1,5-9, or all.");
}

Result<> release_guest(const client::Cluster& cluster, const CallsArguments& options) {
  TERCET_TRY(check_review_is_over(cluster, options.name, options.accept_timers));
  TERCET_TRY(end_review(cluster, options.name));
  if (options.accept_keys) TERCET_TRY(accept_keys(cluster, options.name));
  const Result<api::HeldCallsView> view = cluster.call(api::verbs::kHeldCalls, options.name);
  TERCET_TRY(view);
  std::string done = options.name + " serves, and its calls leave.";
  if (view->doubts_keys) {
    done += fmt::format(
        " An idempotency key that it does not know gets 423 unless it is a UUIDv7 from over five "
        "minutes after the restore, since the "
        "original may have taken it. Once no client repeats a request from before the restore, run "
        "`tercet calls {} --accept-keys`.",
        options.name);
  }
  report_done(options.json, done);
  return {};
}

Result<api::HeldCallsView> list_all_calls(const client::Cluster& cluster, const std::string& name) {
  Result<api::HeldCallsView> all = cluster.call(api::verbs::kHeldCalls, name);
  while (all && !all->calls.empty() && all->calls.size() < all->held) {
    auto verb = api::verbs::kHeldCalls;
    const std::string pattern = fmt::format("{}?after={}", verb.pattern, all->calls.back().number);
    verb.pattern = pattern.c_str();
    const Result<api::HeldCallsView> page = cluster.call(verb, name);
    TERCET_TRY(page);
    if (page->calls.empty()) break;
    all->calls.insert(all->calls.end(), page->calls.begin(), page->calls.end());
  }
  return all;
}

// A range, and "all", stand for the calls that are held now. Not for those that follow from them.
Result<std::vector<api::CallDecision>> select_calls(const client::Cluster& cluster,
                                                    const CallsArguments& options) {
  std::vector<api::CallDecision> chosen;
  std::optional<Result<api::HeldCallsView>> held;
  for (const absl::string_view part : absl::StrSplit(options.send + options.answer, ',')) {
    const std::vector<std::string> ends = absl::StrSplit(part, absl::MaxSplits('-', 1));
    uint64_t first = 0, last = UINT64_MAX;
    if (part != "all" && !(absl::SimpleAtoi(ends.front(), &first) &&
                           absl::SimpleAtoi(ends.back(), &last) && first <= last))
      return fail("name the calls by their numbers, as 3 or 1,5-9, or as all");
    if (first == last) {
      chosen.push_back({first, options.status, options.body});
      continue;
    }
    if (!held) held = list_all_calls(cluster, options.name);
    TERCET_TRY(*held);
    for (const api::HeldCallView& call : (*held)->calls) {
      if (first <= call.number && call.number <= last)
        chosen.push_back({call.number, options.status, options.body});
    }
  }
  return chosen;
}

Result<std::vector<api::CallDecision>> read_decisions(const std::string& file) {
  const Result<Bytes> text = read_secret(file);
  TERCET_TRY(text);
  std::vector<api::CallDecision> decisions;
  size_t number = 0;
  for (const absl::string_view line :
       absl::StrSplit(absl::StripPrefix(*text, "\xEF\xBB\xBF"), '\n')) {
    ++number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    const auto decision = json::parse_strictly<api::CallDecision>(std::string(line));
    if (!decision) return fail("{}, line {}: {}", file, number, decision.error().message);
    if (!decision->status && !decision->body.empty())
      return fail("{}, line {}: a call with a body needs a status", file, number);
    decisions.push_back(*decision);
  }
  return decisions;
}

// In order, since the controller remembers only the highest numbers that it has let go.
Result<> decide_calls(const client::Cluster& cluster, const std::string& name,
                      std::vector<api::CallDecision> decisions) {
  constexpr size_t kRoomInRequest = 7 << 10;  // A tenant's JSON may have 8 KiB.
  if (decisions.empty())
    return fail("that names no call that is held: see `tercet calls {}`", name);
  std::ranges::sort(decisions, {}, &api::CallDecision::number);
  const auto twice = std::ranges::adjacent_find(decisions, {}, &api::CallDecision::number);
  if (twice != decisions.end()) return fail("call {} is given twice", twice->number);

  for (auto next = decisions.begin(); next != decisions.end();) {
    const auto first = next;
    for (size_t size = 0; next != decisions.end(); ++next) {
      size += json::print(*next).size() + 1;
      if (size > kRoomInRequest && next != first) break;
    }
    const auto done = cluster.call(api::verbs::kDecideCall, name, {{first, next}});
    if (done) continue;
    if (first == decisions.begin()) return tl::unexpected(done.error());
    return fail("{}. The calls before {} are decided", done.error().message, first->number);
  }
  return {};
}

Result<> review_calls(const client::Cluster& cluster, const CallsArguments& options) {
  const bool releases = options.release || options.accept_keys || options.accept_timers;
  const bool answers = !options.answer.empty();
  const int decides = !options.send.empty() + answers + !options.decisions_file.empty();
  if (decides + releases > 1)
    return fail("give only one of --send, --answer, --decisions and --release");
  if (answers != options.status.has_value() || (!options.body.empty() && !answers))
    return fail("--answer goes with --status, and perhaps --body");

  if (releases) return release_guest(cluster, options);
  if (decides > 0) {
    auto decisions = options.decisions_file.empty() ? select_calls(cluster, options)
                                                    : read_decisions(options.decisions_file);
    TERCET_TRY(decisions);
    TERCET_TRY(decide_calls(cluster, options.name, *decisions));
    const auto sent = std::ranges::count_if(
        *decisions, [](const api::CallDecision& call) { return !call.status; });
    if (!options.json)
      fmt::print("Sent {}, and answered {}.\n", sent, std::ssize(*decisions) - sent);
  }
  const Result<api::HeldCallsView> view = options.all
                                              ? list_all_calls(cluster, options.name)
                                              : cluster.call(api::verbs::kHeldCalls, options.name);
  TERCET_TRY(view);
  options.json ? print_json(*view) : print_held_calls(options.name, *view);
  return {};
}

}  // namespace

void add_calls(Command root) {
  Command command =
      root.subcommand("calls", "Review the calls of a guest that was restored to an earlier state");
  auto& options = command.keep<CallsArguments>();
  command.option("NAME", &options.name, "The guest").required();
  command.flag("--all", options.all, "List every held call, and not only the first hundred");
  command.option("--send", &options.send, "Let these calls leave: as 3, or 1,5-9, or all")
      .not_empty()
      .value_name("N");
  command.option("--answer", &options.answer, "Do not send them, and give the guest this response:")
      .not_empty()
      .value_name("N");
  command.option("--status", &options.status, "Its status; 0 says that the outcome is unknown")
      .between(0, 599);
  command.option("--body", &options.body, "Its body");
  command
      .option(
          "--decisions", &options.decisions_file,
          "A line of JSON for each call: its number, and a status and body unless it is to be sent")
      .not_empty()
      .value_name("FILE");
  command.flag("--release", options.release, "End the review: the guest serves, and calls freely");
  command.flag("--accept-keys", options.accept_keys,
               "The same, and take an idempotency key that it does not know for a new one");
  command.flag("--accept-timers", options.accept_timers,
               "Release it although it may be amid a job that makes calls");
  add_json_flag(command, options.json);
  cluster_action(command, [&](const client::Cluster& cluster) {
    return for_guest_or_shards(cluster, options.name, [&](const Target& each) -> Result<> {
      const bool decides =
          !options.send.empty() || !options.answer.empty() || !options.decisions_file.empty();
      if (decides && !each.suffix.empty())
        return fail("each shard numbers its own calls, so name one");
      CallsArguments its = options;
      its.name = each.name;
      return review_calls(cluster, its);
    });
  });
}

}  // namespace tercet::cli
