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

std::string describe_restored(const api::GuestView& guest) {
  const std::string origin = guest.restored_from.empty()
                                 ? ""
                                 : fmt::format("Brought back {}.\n", harmless(guest.restored_from));
  if (guest.hold == "possible-loss" || guest.hold == "stopping") {
    return fmt::format(
        "{0}{1} is restored, and serves once you accept that by `tercet calls {1} --release`",
        origin, guest.name);
  }
  if (guest.awaits_review) {
    return fmt::format(
        "{0}{1} is restored, and may not know all calls that were made. It serves once you have "
        "reviewed its own: see `tercet calls {1}`",
        origin, guest.name);
  }
  if (guest.state == "halted") {
    return fmt::format("{}{} is restored, and is halted as it was: it {}", origin, guest.name,
                       harmless(guest.reason));
  }
  return fmt::format("{}{} is serving at {}", origin, guest.name, guest.url);
}

void announce_state(const api::GuestView& guest) { fmt::print("{}\n", describe_restored(guest)); }

Result<api::GuestView> restore_from_archive(const client::Cluster& cluster, const std::string& name,
                                            const api::ArchiveRestoreRequest& request) {
  // A leader of the last release refuses a member that it does not know.
  json::Value body = json::to_value(request);
  std::erase_if(std::get<json::Object>(body.held), [&](const auto& member) {
    return member.first == "accept_loss" && !request.accept_loss;
  });
  const api::ApiVerb<Bytes, api::GuestView> verb{api::verbs::kRestoreFromArchive};
  return cluster.call(verb, name, json::print_value(body, false), /*timeout=*/2h);
}

Result<> restore_site(const std::function<Result<client::Cluster>()>& open_cluster,
                      const api::ArchiveRestoreRequest& terms, bool json) {
  const Result<client::Cluster> first = open_cluster();
  TERCET_TRY(first);
  auto guests = first->call(api::verbs::kRestoreSite);
  TERCET_TRY(guests);
  const Result<api::ClusterView> status = first->status();
  TERCET_TRY(status);

  std::atomic<size_t> next = 0;
  std::atomic<size_t> restored = 0;
  std::atomic<size_t> waiting = 0;
  const auto restore_some = [&] {
    const Result<client::Cluster> cluster = open_cluster();
    for (size_t at = next++; at < guests->size(); at = next++) {
      const api::ArchivedGuestView& wanted = (*guests)[at];
      const Result<api::GuestView> guest = cluster.and_then([&](const client::Cluster& opened) {
        api::ArchiveRestoreRequest request = terms;
        request.succession = wanted.succession;
        return restore_from_archive(opened, wanted.name, request);
      });
      restored += guest.has_value();
      if (!guest) {
        fmt::print(stderr, "tercet: {}: {}\n", wanted.name, guest.error().message);
        continue;
      }
      for (const std::string& setting : guest->left_out) {
        fmt::print(stderr, "Left out of {}, since it has been withdrawn: {}\n", wanted.name,
                   harmless(setting));
      }
      if (!json) announce_state(*guest);
      waiting += guest->awaits_review;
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
  std::string done =
      fmt::format("Restored the tenants and {}.", counted(restored, "guest", "guests"));
  if (waiting > 0)
    done +=
        fmt::format(" {} for `tercet calls NAME --release`.", counted(waiting, "waits", "wait"));
  report_done(json, done);
  return {};
}

}  // namespace tercet::cli
