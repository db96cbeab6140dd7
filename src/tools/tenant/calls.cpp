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
  bool json = false;
};

void print_held_calls(const std::string& name, const api::HeldCallsView& view) {
  if (!view.awaits_review) return fmt::print("{} awaits no review, and its calls leave.\n", name);
  for (const api::HeldCallView& call : view.calls) {
    fmt::print("{}: {} {}\n{}\n{}\n\n", call.number, harmless(call.method), harmless(call.url),
               harmless(call.headers), harmless(call.body));
  }
  fmt::print("{} held. {}\n", counted(view.held, "call is", "calls are"),
             view.held == 0 ? "--release lets the guest serve, and call freely."
                            : "For each, give --send N, or --answer N with --status and --body.");
}

Result<> review_calls(const client::Cluster& cluster, const CallsArguments& options) {
  if (options.send.has_value() + options.answer.has_value() + options.release > 1)
    return fail("give only one of --send, --answer and --release");
  if (options.answer.has_value() != options.status.has_value() ||
      (!options.body.empty() && !options.answer))
    return fail("--answer goes with --status, and perhaps --body");

  const std::optional<uint32_t> number = options.send ? options.send : options.answer;
  const Result<api::HeldCallsView> view =
      number ? cluster.call(api::verbs::kDecideCall, options.name,
                            {*number, options.status, options.body})
             : cluster.call(api::verbs::kHeldCalls, options.name);
  TERCET_TRY(view);
  if (!options.release) {
    options.json ? print_json(*view) : print_held_calls(options.name, *view);
    return {};
  }
  if (view->held > 0) {
    return fail("{} still held: see `tercet calls {}`", counted(view->held, "call is", "calls are"),
                options.name);
  }
  TERCET_TRY(end_review(cluster, options.name));
  report_done(options.json, options.name + " serves, and its calls leave.");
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
  add_json_flag(command, options.json);
  cluster_action(command,
                 [&](const client::Cluster& cluster) { return review_calls(cluster, options); });
}

}  // namespace tercet::cli
