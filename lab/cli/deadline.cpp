#include "common/base/files.h"
#include "lab/cli/commands.h"
#include "lab/cli/measuring.h"
#include "lab/deadline/measurement.h"
#include "lab/deadline/plot.h"
#include "lab/load/waiting.h"
#include "tools/command/lab_commands.h"

namespace tercet::cli {
namespace {

// Beneath this, a guest says little of what a busy one would meet.
constexpr double kBusyShare = 0.5;

struct DeadlineArguments {
  deadline::MeasurementPlan plan;
  std::string guests_dir;
  std::string plot;
  bool json = false;
};

void print_points(const deadline::Curve& curve) {
  Table table = {{"DEADLINE", "LATENCY", "SLIPS/HOUR", "BIT/S", "WITH A HOST SILENT", "BIT/S", ""}};
  for (const deadline::CurvePoint& point : curve.points) {
    auto& row = table.emplace_back(std::vector{fmt::format("{:g} ms", point.deadline_ms),
                                               fmt::format("{:.0f} ms", point.latency_ms)});
    for (const deadline::SlipRate* rate : {&point.as_it_was, &point.one_host_silent}) {
      row.push_back(fmt::format("{:.0f}{}", rate->slips_per_hour, rate->within_budget ? "" : "*"));
      row.push_back(rate->slips_per_hour > 0 ? fmt::format("{:.2f}", rate->bits_per_second) : "-");
    }
    const deadline::SlipRate& worst = point.one_host_silent;
    row.push_back(worst.guest.empty() ? "" : worst.guest + " without " + worst.silent_host);
  }
  print_table(table);
}

void print_curve(const deadline::Curve& curve) {
  print_points(curve);
  fmt::print(
      "Each figure is the worst guest's, of {} watched for {:.0f} s. One slip in that time is "
      "{:.0f} an hour.\n",
      curve.guests, curve.seconds, 3600 / curve.seconds);
  fmt::print(
      "* is over the budget of {:.0f} an hour: the guest would stay on a rung, "
      "and so be held to {:.2f} bit/s.\n",
      curve.budget_per_hour, curve.bound_bits_per_second);
  fmt::print("At their own deadlines this count gives them {}. They really had {}.\n",
             counted(curve.predicted_slips, "late step", "late steps"), curve.actual_slips);
  if (curve.guests_left_out > 0) {
    fmt::print("{} left out, for being idle, stopping or changing gateway.\n",
               counted(curve.guests_left_out, "guest was", "guests were"));
  }
  if (curve.busiest_share < kBusyShare) {
    fmt::print(
        "No guest was busy on over {:.0f}% of its ticks. A busy one slips more: try --probes.\n",
        100 * curve.busiest_share);
  }
  if (3600 / curve.seconds > curve.budget_per_hour / 2) {
    fmt::print("This was too short to see slips as rare as the budget asks: raise --duration.\n");
  }
  if (curve.recommended_deadline_ms) {
    fmt::print("\nGive the controllers --deadline {:g}ms or more.\n",
               *curve.recommended_deadline_ms);
  } else {
    fmt::print("\nNo deadline keeps within half of the budget. Look for a slow host or disk.\n");
  }
}

Result<> run_on(const client::Cluster& cluster, const DeadlineArguments& arguments) {
  deadline::MeasurementPlan plan = arguments.plan;
  if (plan.duration < 100ms) return fail("--duration must be at least 100ms");
  if (plan.probes > 0 && !plan.guests.empty()) return fail("give --probes or --guests, not both");
  if (plan.probes > 0) {
    const Result<Bytes> wasm = example_guest("payments", arguments.guests_dir);
    TERCET_TRY(wasm);
    plan.payments_wasm = *wasm;
  }
  plan.on_progress = show_progress;
  load::catch_signals();
  const Result<deadline::Curve> curve = deadline::measure(cluster, plan);
  TERCET_TRY(curve);
  arguments.json ? print_json(*curve) : print_curve(*curve);
  if (arguments.plot.empty()) return {};
  return write_private_file(arguments.plot, deadline::plot_svg(*curve));
}

}  // namespace

void add_deadline(Command root) {
  Command command = kDeadlineCommand.add_to(root);
  auto& arguments = command.keep<DeadlineArguments>();
  deadline::MeasurementPlan& plan = arguments.plan;
  command.option("--duration", &plan.duration, "How long to watch");
  command.option("--guests", &plan.guests, "Watch only these of the guests that are running")
      .comma_separated();
  command.option("--probes", &plan.probes, "Deploy and load this many guests, and watch those")
      .between(0, 1000);
  command.option("--rate", &plan.probe_rate, "Requests per second, of each probe").between(1, 1e4);
  command.option("--guests-dir", &arguments.guests_dir, "Where payments.wasm is").value_name("DIR");
  command.option("--plot", &arguments.plot, "Draw the curve in this SVG file").value_name("FILE");
  add_json_flag(command, arguments.json);
  cluster_action(command,
                 [&](const client::Cluster& cluster) { return run_on(cluster, arguments); });
}

}  // namespace tercet::cli
