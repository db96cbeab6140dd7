#include "tools/command/common.h"
#include "tools/tenant/commands.h"
#include "tools/tenant/review.h"

namespace tercet::cli {
namespace {

struct CallsArguments {
  std::string name;
  std::optional<uint32_t> send;
  std::optional<uint32_t> answer;
  std::optional<uint32_t> status;
  std::string body;
  bool release = false;
  bool accept_keys = false;
  bool json = false;
};

void print_held_calls(const std::string& name, const api::HeldCallsView& view) {
  if (!view.awaits_review) return fmt::print("{} awaits no review, and its calls leave.\n", name);
  for (const api::HeldCallView& call : view.calls) {
    fmt::print("{}: {} {}{}\n{}\n{}\n\n", call.number, harmless(call.method), harmless(call.url),
               call.was_open ? " (open before the restore: probably sent, under the same key)" : "",
               harmless(call.headers), harmless(call.body));
  }
  fmt::print("{} held. {}\n", counted(view.held, "call is", "calls are"),
             view.held == 0 ? "--release lets the guest serve, and call freely."
                            : "For each, give --send N, or --answer N with --status and --body.");
}

Result<> release_guest(const client::Cluster& cluster, const CallsArguments& options) {
  TERCET_TRY(check_review_is_over(cluster, options.name));
  TERCET_TRY(end_review(cluster, options.name));
  if (options.accept_keys) TERCET_TRY(accept_keys(cluster, options.name));
  const Result<api::HeldCallsView> view = cluster.call(api::verbs::kHeldCalls, options.name);
  TERCET_TRY(view);
  std::string done = options.name + " serves, and its calls leave.";
  if (view->doubts_keys) {
    done += fmt::format(
        " An idempotency key that it does not know gets 423 unless it is a UUIDv7, since the "
        "original may have taken it. Once no client repeats a request from before the restore, run "
        "`tercet calls {} --accept-keys`.",
        options.name);
  }
  report_done(options.json, done);
  return {};
}

Result<> review_calls(const client::Cluster& cluster, const CallsArguments& options) {
  const bool releases = options.release || options.accept_keys;
  if (options.send.has_value() + options.answer.has_value() + releases > 1)
    return fail("give only one of --send, --answer and --release");
  if (options.answer.has_value() != options.status.has_value() ||
      (!options.body.empty() && !options.answer))
    return fail("--answer goes with --status, and perhaps --body");

  if (releases) return release_guest(cluster, options);
  const std::optional<uint32_t> number = options.send ? options.send : options.answer;
  const Result<api::HeldCallsView> view =
      number ? cluster.call(api::verbs::kDecideCall, options.name,
                            {*number, options.status, options.body})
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
  command.option("--send", &options.send, "Let the call of this number leave").value_name("N");
  command.option("--answer", &options.answer, "Do not send it, and give the guest this response:")
      .value_name("N");
  command.option("--status", &options.status, "Its status; 0 says that the outcome is unknown")
      .between(0, 599);
  command.option("--body", &options.body, "Its body");
  command.flag("--release", options.release, "End the review: the guest serves, and calls freely");
  command.flag(
      "--accept-keys", options.accept_keys,
      "The same, and take an ordinary idempotency key that it does not know for a new one");
  add_json_flag(command, options.json);
  cluster_action(command,
                 [&](const client::Cluster& cluster) { return review_calls(cluster, options); });
}

}  // namespace tercet::cli
