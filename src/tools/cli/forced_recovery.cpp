#include "tools/cli/forced_recovery.h"

#include <thread>

#include "cluster/api/backup_file.h"
#include "cluster/api/restore_text.h"
#include "common/base/clock.h"
#include "controller/recovery/restore_verdict.h"
#include "guest/replica/state_export.h"
#include "tools/tenant/restore_archive.h"

namespace tercet::cli {
namespace {

// A seat or an archiver that is up has answered a new gateway by then.
constexpr Duration kTimeForAnswers = 5s;

// Until it has a log, or has waited for the same thing for long enough.
Result<api::GuestView> await_comparison(const client::Cluster& cluster, const std::string& name) {
  std::string wait;
  for (RealTime since = real_now();; std::this_thread::sleep_for(100ms)) {
    Result<api::GuestView> guest = cluster.guest(name);
    if (!guest || guest->state != "recovering") return guest;
    if (std::exchange(wait, guest->archive.wait) != guest->archive.wait) since = real_now();
    if (real_now() - since > kTimeForAnswers) return guest;
  }
}

Result<std::string> fork_from_seats(const client::Cluster& cluster, const api::GuestView& guest) {
  const auto restored = [&]() -> Result<api::GuestView> {
    if (guest.hold != "salvage") TERCET_TRY(cluster.call(api::verbs::kSalvage, guest.name));
    TERCET_TRY(await_comparison(cluster, guest.name));
    Result<api::BackupFile> backup = cluster.back_up(guest.name).and_then(api::BackupFile::parse);
    TERCET_TRY(backup);
    backup->settings.tenant = guest.tenant;
    Result<api::GuestView> fork = cluster.restore(*backup);
    TERCET_TRY(fork);
    fork->restored_from =
        api::describe_origin(guest.name, std::nullopt, replica::time_of_export(backup->state));
    return fork;
  }();
  if (!restored) {
    return fail("no fork of {0} has started: {1}. Repeat `tercet recover {0} --force`", guest.name,
                restored.error().message);
  }
  return "No archive can show which calls its seats lack, so they have started a fork.\n" +
         describe_restored(*restored);
}

Result<std::string> go_on_from_archive(const client::Cluster& cluster, const std::string& name) {
  const auto restored = restore_from_archive(cluster, name, {.replace = true, .force = true});
  if (restored) return "Its seats were behind its archive.\n" + describe_restored(*restored);
  // Any other failure may pass, and the archive has more than the seats.
  const std::string& why = restored.error().message;
  if (why.find(controller::kUnreplayable) == std::string::npos)
    return fail("the seats of {} are behind its archive, and {}", name, why);
  fmt::print(stderr, "Warning: {}.\n", why);
  TERCET_TRY(await_comparison(cluster, name));
  TERCET_TRY(cluster.call(api::verbs::kForceRecovery, name));
  return await_comparison(cluster, name)
      .and_then(std::bind_front(fork_from_seats, std::cref(cluster)));
}

}  // namespace

bool is_amid_forced_recovery(const api::GuestView& guest) {
  if (guest.state == "recovering") return false;
  return guest.hold == "salvage" || guest.archive.wait == "seats_behind";
}

Result<std::string> finish_forced_recovery(const client::Cluster& cluster,
                                           const std::string& name) {
  const Result<api::GuestView> guest = await_comparison(cluster, name);
  TERCET_TRY(guest);
  const std::string& wait = guest->archive.wait;
  if (guest->hold == "salvage" || wait == "unknown_guest") return fork_from_seats(cluster, *guest);
  if (wait == "seats_behind") return go_on_from_archive(cluster, name);
  if (wait == "no_quorum") {
    return fail(
        "{0} waits until most of its archivers say how far its log goes. Start them, with empty "
        "folders if theirs are lost, and then run `tercet recover {0} --force`",
        name);
  }
  if (guest->state == "recovering" || guest->archive.archivers.empty())
    return fmt::format("{} will go on from whichever seats answer. See `tercet status`.", name);
  return fmt::format(
      "{} goes on from its seats, which have all that its archive has. So it knows every call, "
      "but may lack inputs that the archive had yet to get.",
      name);
}

}  // namespace tercet::cli
