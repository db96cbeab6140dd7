#include "tools/tenant/review.h"

#include <thread>

#include "cluster/api/backup_file.h"
#include "common/base/clock.h"
#include "common/base/files.h"
#include "guest/replica/state_export.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

using api::HeldCallsView;

constexpr Duration kHoldPatience = 10s;
constexpr Duration kOpenWorkPatience = 10s;
// Longer than any call may take.
constexpr Duration kOpenCallPatience = 90s;
constexpr int kBackupTries = 5;

// Returns the last view, which fails `holds` only if the time has run out.
Result<HeldCallsView> await_gateway(const client::Cluster& cluster, const std::string& name,
                                    Duration patience,
                                    const std::function<bool(const HeldCallsView&)>& holds) {
  for (const RealTime until = real_now() + patience;; std::this_thread::sleep_for(50ms)) {
    Result<HeldCallsView> view = cluster.call(api::verbs::kHeldCalls, name);
    if ((view && holds(*view)) || real_now() >= until) return view;
  }
}

// Empty if the backup has an open call that may have been sent. A restore would not know its
// outcome.
Result<std::optional<api::BackupFile>> try_complete_backup(const client::Cluster& cluster,
                                                           const std::string& name) {
  const auto await_calm = [&](const std::string& hold, Duration patience) {
    return await_gateway(cluster, name, patience, [&](const HeldCallsView& view) {
      return (view.hold == hold || view.hold == "review") && !view.has_open_work;
    });
  };
  // A request that is still open after this is in the backup, and goes on after the restore.
  TERCET_TRY(cluster.call(api::verbs::kDrainGuest, name));
  TERCET_TRY(await_calm("draining", kOpenWorkPatience));
  TERCET_TRY(cluster.call(api::verbs::kBeginReview, name));
  const Result<HeldCallsView> before = await_calm("stopping", kOpenCallPatience);
  TERCET_TRY(before);
  if (before->hold != "stopping" && before->hold != "review")
    return fail("the gateway of {} has not held it: see `tercet status`", name);

  Result<api::BackupFile> backup = cluster.back_up(name).and_then(api::BackupFile::parse);
  TERCET_TRY(backup);
  // What a fork does not know, its backup does not know either.
  backup->settings.continues = before->hold == "stopping" && !before->doubts_keys;
  const Result<HeldCallsView> after =
      await_gateway(cluster, name, kHoldPatience, &HeldCallsView::awaits_review);
  TERCET_TRY(after);
  const bool is_complete =
      after->hold == "stopping" &&
      std::ranges::includes(after->unsent, replica::unanswered_calls_of_export(backup->state));
  if (is_complete || after->hold == "review") return std::move(*backup);
  return std::nullopt;
}

}  // namespace

Result<> check_review_is_over(const client::Cluster& cluster, const std::string& name) {
  const Result<api::GuestView> guest = cluster.call(api::verbs::kGuest, name);
  TERCET_TRY(guest);
  if (!guest->awaits_review) return {};
  const auto is_calm = [](const HeldCallsView& view) {
    return view.awaits_review && (view.hold != "review" || !view.has_open_work);
  };
  const Result<HeldCallsView> view = await_gateway(
      cluster, name, kHoldPatience, [&](const auto& now) { return now.held > 0 || is_calm(now); });
  TERCET_TRY(view);
  if (view->held > 0 && view->hold == "review")
    return fail("{} still held: see `tercet calls {}`", counted(view->held, "call is", "calls are"),
                name);
  if (is_calm(*view)) return {};
  return fail(
      "{} has not finished the work that it was restored with, and may make more calls: try again",
      name);
}

Result<> end_review(const client::Cluster& cluster, const std::string& name) {
  TERCET_TRY(cluster.call(api::verbs::kEndReview, name));
  TERCET_TRY(
      await_gateway(cluster, name, kHoldPatience, std::not_fn(&HeldCallsView::awaits_review)));
  return {};
}

Result<> accept_keys(const client::Cluster& cluster, const std::string& name) {
  TERCET_TRY(cluster.call(api::verbs::kAcceptKeys, name));
  TERCET_TRY(await_gateway(cluster, name, kHoldPatience, std::not_fn(&HeldCallsView::doubts_keys)));
  return {};
}

Result<> back_up_and_stop(const client::Cluster& cluster, const std::string& name,
                          const std::string& file, const BackupPassword& password,
                          const std::function<Result<>()>& stop) {
  const Result<api::GuestView> before = cluster.call(api::verbs::kGuest, name);
  TERCET_TRY(before);
  const auto write = [&](Bytes backup) {
    return password.encrypt(std::move(backup)).and_then([&](const Bytes& content) {
      return write_private_file(file, content);
    });
  };
  Result<> done = [&]() -> Result<> {
    for (int tries = 0; tries < kBackupTries; ++tries) {
      auto backup = try_complete_backup(cluster, name);
      TERCET_TRY(backup);
      if (!*backup) continue;
      const Bytes complete = std::move(**backup).print();
      TERCET_TRY(write(complete));
      Result<> stopped = stop();
      if (stopped) return {};
      // The guest is to serve on, so the file must no longer say that it lacks nothing.
      api::BackupFile ordinary = api::BackupFile::parse(complete).value();
      ordinary.settings.continues = false;
      TERCET_TRY(write(std::move(ordinary).print()));
      return stopped;
    }
    return fail("each backup of {} had a call under way: see `tercet status`, and try again", name);
  }();
  if (done || before->awaits_review || end_review(cluster, name)) return done;
  return fail("{}. If it is still held, `tercet calls {} --release` lets it serve",
              done.error().message, name);
}

}  // namespace tercet::cli
