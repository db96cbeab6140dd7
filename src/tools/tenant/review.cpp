#include "tools/tenant/review.h"

#include <filesystem>
#include <random>
#include <thread>

#include "cluster/api/backup_file.h"
#include "common/base/clock.h"
#include "common/base/files.h"
#include "common/base/hash.h"
#include "common/model/doubt_of_keys.h"
#include "guest/replica/state_export.h"
#include "tools/command/common.h"

namespace tercet::cli {
namespace {

using api::HeldCallsView;

constexpr Duration kHoldPatience = 10s;
constexpr Duration kOpenWorkPatience = 10s;
// Longer than any call may take.
constexpr Duration kOpenCallPatience = 90s;
constexpr Duration kHoldCheckPeriod = 1s;
constexpr int kBackupTries = 5;

// See awaits_user() of Hold. A stop leaves such a hold as it is.
bool is_users_hold(const std::string& hold) {
  return hold != "none" && hold != "draining" && hold != "stopping";
}

bool is_calm(const std::string& hold, const HeldCallsView& view) {
  return (view.hold == hold || is_users_hold(view.hold)) && !view.has_open_work;
}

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
                                                           const std::string& name,
                                                           const api::HoldRequest& own) {
  const auto await_calm = [&](const std::string& hold, Duration patience) {
    return await_gateway(cluster, name, patience, std::bind_front(is_calm, hold));
  };
  // A request that is still open after this is in the backup, and goes on after the restore.
  TERCET_TRY(cluster.call(api::verbs::kDrainGuest, name, own));
  TERCET_TRY(await_calm("draining", kOpenWorkPatience));
  TERCET_TRY(cluster.call(api::verbs::kBeginReview, name, own));
  Result<HeldCallsView> before;
  const RealTime until = real_now() + kOpenCallPatience;
  do {
    // A repeat succeeds once the gateway has this very hold, and is refused if the hold has ended.
    TERCET_TRY(cluster.call(api::verbs::kBeginReview, name, own));
    before = await_calm("stopping", kHoldCheckPeriod);
  } while (!(before && is_calm("stopping", *before)) && real_now() < until);
  TERCET_TRY(before);
  if (before->hold != "stopping" && !is_users_hold(before->hold))
    return fail("the gateway of {} has not held it: see `tercet status`", name);

  Result<api::BackupFile> backup = cluster.back_up(name).and_then(api::BackupFile::parse);
  TERCET_TRY(backup);
  // What a fork does not know, its backup does not know either.
  backup->settings.continues = before->hold == "stopping" && !before->doubts_keys;
  backup->provenance.doubt_left_s = before->doubt_left_s;
  const Result<HeldCallsView> after =
      await_gateway(cluster, name, kHoldPatience, &HeldCallsView::awaits_review);
  TERCET_TRY(after);
  // Another command may have taken over, and written the same file.
  TERCET_TRY(cluster.call(api::verbs::kBeginReview, name, own));
  const bool is_complete =
      after->hold == "stopping" &&
      std::ranges::includes(after->unsent, replica::unanswered_calls_of_export(backup->state));
  if (is_complete || is_users_hold(after->hold)) return std::move(*backup);
  return std::nullopt;
}

Result<> release(const client::Cluster& cluster, const std::string& name,
                 const api::HoldRequest& hold) {
  TERCET_TRY(cluster.call(api::verbs::kEndReview, name, hold));
  TERCET_TRY(
      await_gateway(cluster, name, kHoldPatience, std::not_fn(&HeldCallsView::awaits_review)));
  return {};
}

Result<> write_backup(const std::string& file, const BackupPassword& password, Bytes backup) {
  return password.encrypt(std::move(backup)).and_then([&](const Bytes& content) {
    return write_private_file(file, content);
  });
}

// A file says that it lacks nothing only once its guest is known to be gone.
Result<> write_as_final(const std::string& file, const BackupPassword& password,
                        api::BackupFile backup) {
  backup.settings.continues = true;
  const Result<> written = write_backup(file, password, std::move(backup).print());
  if (written) return {};
  return fail("{}. The guest is stopped, and {} is whole: repeat this command to mark it as final",
              written.error().message, file);
}

// What an earlier run of the command has written, if it did not live to hear of its stop.
std::optional<api::BackupFile> read_unmarked_backup(const client::Cluster& cluster,
                                                    const std::string& name,
                                                    const std::string& file,
                                                    const BackupPassword& password) {
  if (std::error_code error; !std::filesystem::is_regular_file(file, error)) return std::nullopt;
  Result<api::BackupFile> backup =
      read_file(file)
          .and_then(std::bind_front(&BackupPassword::decrypt, &password))
          .and_then(api::BackupFile::parse);
  if (!backup || backup->settings.name != name || backup->settings.continues ||
      !is_final(cluster, *backup).value_or(false)) {
    return std::nullopt;
  }
  return std::move(*backup);
}

}  // namespace

Result<bool> is_final(const client::Cluster& cluster, const api::BackupFile& backup) {
  const std::string state = to_hex(sha256(backup.state));
  for (const RealTime until = real_now() + kHoldPatience;; std::this_thread::sleep_for(200ms)) {
    const Result<> found = cluster.call(api::verbs::kFinalBackup, state);
    if (found ||
        found.error().message.find("no guest was stopped with that backup") != std::string::npos)
      return found.has_value();
    if (real_now() >= until) return tl::unexpected(found.error());
  }
}

Result<> check_review_is_over(const client::Cluster& cluster, const std::string& name,
                              bool accepts_timers) {
  const Result<api::GuestView> guest = cluster.call(api::verbs::kGuest, name);
  TERCET_TRY(guest);
  if (!guest->awaits_review) return {};
  const auto may_release = [&](const HeldCallsView& view) {
    if (view.may_be_amid_a_job && !accepts_timers) return false;
    return view.awaits_review && (view.hold != "review" || !view.has_open_work);
  };
  const Result<HeldCallsView> view =
      await_gateway(cluster, name, kHoldPatience,
                    [&](const auto& now) { return now.held > 0 || may_release(now); });
  TERCET_TRY(view);
  if (view->held > 0 && view->hold == "review")
    return fail("{} still held: see `tercet calls {}`", counted(view->held, "call is", "calls are"),
                name);
  if (may_release(*view)) return {};
  if (view->may_be_amid_a_job && !accepts_timers) {
    return fail(
        "{} may be amid a job: it waits for a timer, and may then repeat more of the original's "
        "calls. "
        "Review those as they come, or give --accept-timers if none can be a repeat",
        name);
  }
  return fail(
      "{} has not finished the work that it was restored with, and may make more calls: try again",
      name);
}

Result<> end_review(const client::Cluster& cluster, const std::string& name) {
  return release(cluster, name, {});
}

Result<> accept_keys(const client::Cluster& cluster, const std::string& name) {
  TERCET_TRY(cluster.call(api::verbs::kAcceptKeys, name));
  TERCET_TRY(await_gateway(cluster, name, kHoldPatience, std::not_fn(&HeldCallsView::doubts_keys)));
  return {};
}

Result<> back_up_and_stop(const client::Cluster& cluster, const std::string& name,
                          const std::string& file, const BackupPassword& password,
                          const std::function<Result<>(const api::StopRequest&)>& stop) {
  const Result<api::GuestView> before = cluster.call(api::verbs::kGuest, name);
  if (!before) {
    auto earlier = read_unmarked_backup(cluster, name, file, password);
    if (!earlier || cluster.guest(name)) return tl::unexpected(before.error());
    return write_as_final(file, password, std::move(*earlier));
  }
  TERCET_TRY(password.check_may_write(*before));
  std::random_device entropy;
  const api::HoldRequest own{fmt::format("{:08x}{:08x}", entropy(), entropy())};
  std::optional<api::BackupFile> last;
  Result<> done = [&]() -> Result<> {
    for (int tries = 0; tries < kBackupTries; ++tries) {
      auto backup = try_complete_backup(cluster, name, own);
      TERCET_TRY(backup);
      if (!*backup) continue;
      api::StopRequest request{own};
      if (std::exchange((*backup)->settings.continues, false)) {
        last = **backup;
        request.final_state = to_hex(sha256(last->state));
      }
      TERCET_TRY(write_backup(file, password, std::move(**backup).print()));
      return stop(request);
    }
    return fail("each backup of {} had a call under way: see `tercet status`, and try again", name);
  }();
  if (done && last) return write_as_final(file, password, std::move(*last));
  if (done) {
    fmt::print(stderr,
               "Warning: {} awaited a release or doubted keys, so `tercet restore "
               "--continue` refuses {}. Restore it without that option, and review its calls.\n",
               name, file);
    return done;
  }
  // A leader of the last release names no hold, and would end a review too.
  if (before->awaits_review && before->hold != "draining" && before->hold != "stopping")
    return done;
  if (release(cluster, name, own)) return done;
  const Result<api::GuestView> after = cluster.guest(name);
  if (after && !after->awaits_review) return done;
  return fail(
      "{}. Repeat this command to finish. If {} is still held, `tercet calls {} --release` lets it "
      "serve instead",
      done.error().message, name, name);
}

}  // namespace tercet::cli
