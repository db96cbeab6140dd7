#include "common/base/json.h"
#include "lab/cli/commands.h"
#include "lab/cli/measuring.h"
#include "tools/command/lab_commands.h"

namespace tercet::cli {
namespace {

struct AuditArguments {
  std::vector<std::string> files;
  bool start = false;
  api::Sample sample;
  bool go_on = false;
  std::string save;
  Duration max_pause{};
  Duration skew = audit::AuditOptions{}.skew;
  bool json = false;

  audit::AuditOptions options() const {
    return {skew, max_pause > 0s ? std::optional(max_pause) : std::nullopt};
  }
};

Result<> show(const Result<audit::AuditReport>& report, bool json) {
  TERCET_TRY(report);
  fmt::print("{}", json ? json::print(*report) + "\n" : audit::describe(*report));
  return verdict_on(*report);
}

Result<> run_on(const client::Cluster& cluster, const AuditArguments& arguments) {
  if (arguments.start) {
    TERCET_TRY(cluster.set_recording(true, arguments.sample));
    fmt::print("{}\n", arguments.json ? R"({"recording": true})"
                                      : "Recording. `tercet audit` ends it and checks the traces.");
    return {};
  }
  if (!arguments.go_on) stop_recording(cluster);
  return show(audit_cluster(cluster, arguments.options(), arguments.save), arguments.json);
}

}  // namespace

void add_audit(Command root) {
  Command command = kAuditCommand.add_to(root);
  auto& arguments = command.keep<AuditArguments>();
  command.flag("--start", arguments.start, "Discard the old traces and begin recording");
  command
      .option("--one-in", &arguments.sample.one_in,
              "With --start: record only one guest in so many, for a large cluster")
      .between(1, 1e6);
  command.flag("--go-on", arguments.go_on, "Check without ending the recording");
  command.option("--save", &arguments.save, "Keep the traces in this folder").value_name("DIR");
  command.option("FILES", &arguments.files, "Check these saved traces, and ask no cluster");
  command.option("--max-pause", &arguments.max_pause,
                 "Count a longer inbound pause as a violation: 2s, if a host was always free");
  command.option("--skew", &arguments.skew, "How far apart the machines' calendars may be");
  add_json_flag(command, arguments.json);

  const auto open = add_cluster_option(command);
  command.action([&arguments, open]() -> Result<> {
    if (!arguments.files.empty()) {
      return show(audit_files(arguments.files, arguments.options()), arguments.json);
    }
    return open().and_then([&](const auto& cluster) { return run_on(cluster, arguments); });
  });
}

}  // namespace tercet::cli
