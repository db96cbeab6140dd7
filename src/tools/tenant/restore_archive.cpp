#include "tools/tenant/restore_archive.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <atomic>
#include <thread>

#include "tools/command/common.h"

namespace tercet::cli {

Result<double> parse_past_time(const std::string& text) {
  absl::Time time;
  if (absl::Duration ago; absl::ParseDuration(text, &ago)) {
    time = absl::Now() - ago;
  } else if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) &&
             !absl::ParseTime("%Y-%m-%d %H:%M:%E*S %Ez", text, &time, nullptr)) {
    return fail("--until takes a time with its zone, as 2027-01-08T10:00:00Z, or an age, as 10m");
  }
  return absl::ToDoubleSeconds(time - absl::UnixEpoch());
}

void announce_state(const api::GuestView& guest) {
  if (!guest.restored_from.empty()) fmt::print("Brought back {}.\n", harmless(guest.restored_from));
  if (guest.awaits_review) {
    fmt::print(
        "{0} is restored, and may not know all calls that were made. It serves once you have "
        "reviewed its own: see `tercet calls {0}`\n",
        guest.name);
  } else if (guest.state == "halted") {
    fmt::print("{} is restored, and is halted as it was: it {}\n", guest.name,
               harmless(guest.reason));
  } else {
    fmt::print("{} is serving at {}\n", guest.name, guest.url);
  }
}

Result<api::GuestView> restore_from_archive(const client::Cluster& cluster, const std::string& name,
                                            const api::ArchiveRestoreRequest& request) {
  return cluster.call(api::verbs::kRestoreFromArchive, name, request, /*timeout=*/2h);
}

Result<> restore_site(const std::function<Result<client::Cluster>()>& open_cluster, bool force,
                      bool json) {
  const Result<client::Cluster> first = open_cluster();
  TERCET_TRY(first);
  auto guests = first->call(api::verbs::kRestoreSite);
  TERCET_TRY(guests);
  for (const api::ArchivedGuestView& guest : *guests) {
    if (!guest.was_superseded) continue;
    fmt::print(stderr,
               "Warning: another guest has had the name {} since an earlier cluster lost it, so it "
               "may lack calls. {}\n",
               guest.name,
               force ? "Check it before clients return." : "Only --force brings it back.");
  }
  if (!force) std::erase_if(*guests, std::mem_fn(&api::ArchivedGuestView::was_superseded));
  const Result<api::ClusterView> status = first->status();
  TERCET_TRY(status);

  std::atomic<size_t> next = 0;
  std::atomic<size_t> restored = 0;
  const auto restore_some = [&] {
    const Result<client::Cluster> cluster = open_cluster();
    for (size_t at = next++; at < guests->size(); at = next++) {
      const api::ArchivedGuestView& wanted = (*guests)[at];
      const Result<api::GuestView> guest = cluster.and_then([&](const client::Cluster& opened) {
        return restore_from_archive(opened, wanted.name,
                                    {.succession = wanted.succession, .force = force});
      });
      restored += guest.has_value();
      if (!guest) fmt::print(stderr, "tercet: {}: {}\n", wanted.name, guest.error().message);
      if (guest && !json) announce_state(*guest);
    }
  };
  // Enough to keep every archiver replaying while hosts take up the guests before.
  constexpr size_t kAtOnceForEachArchiver = 16;
  std::vector<std::jthread> threads(
      std::min(guests->size(), kAtOnceForEachArchiver * status->archivers.size()));
  for (std::jthread& thread : threads) thread = std::jthread(restore_some);
  threads.clear();

  if (restored < guests->size()) {
    return fail("{} not restored. Run this again to try only those",
                counted(guests->size() - restored, "guest was", "guests were"));
  }
  report_done(json,
              fmt::format("Restored the tenants and {}.", counted(restored, "guest", "guests")));
  return {};
}

}  // namespace tercet::cli
