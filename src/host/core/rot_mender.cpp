#include "host/core/rot_mender.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/base/probe.h"
#include "protocol/core/frame.h"

namespace tercet::host {

// A machine's hosts start together, and would otherwise all read its disk at once, in every round.
Duration RotMender::first_wait_of(const HostId& host) {
  constexpr int kSteps = 64;
  return DiskScrubber::kPeriod * static_cast<int>(1 + checksum(host.value) % kSteps) / kSteps;
}

void RotMender::suspect(GuestId guest) {
  if (suspects_.insert(guest).second) scrub_snapshot_now(guest, 0);
}

void RotMender::stop() {
  stopped_ = true;
  scrubber_.stop();
  cold_keeper_.stop();
}

ColdKeeper::Handler RotMender::handler_for_cold_pages() {
  const auto connect = [this](GuestId guest, size_t turn) -> std::optional<ColdKeeper::Giver> {
    const std::vector<Member> seats = other_seats_of(guest);
    if (seats.empty()) return std::nullopt;
    const Member& seat = seats[turn % seats.size()];
    return ColdKeeper::Giver{
        parts_.network.connect(seat.address, the_node(Role::kHost, seat.host.value)),
        protocol::encode_hello({seat.host, {{guest, protocol::kColdPages}}})};
  };
  return {.list_guests = [this] { return parts_.inventory.guests(); },
          .shelf_of = [this](GuestId guest) { return parts_.inventory.cold_shelf_of(guest); },
          .connect_to_giver = connect,
          .count_log_syncs = [this] { return parts_.log.syncs(); },
          .on_damage =
              [this](GuestId guest) { note_damage(fmt::format("a cold page of guest {}", guest)); },
          .on_disk_failure = handler_.on_disk_failure};
}

std::vector<Member> RotMender::other_seats_of(GuestId guest) const {
  std::vector<Member> seats = parts_.inventory.peers_of(guest);
  std::erase_if(seats,
                [&](const Member& seat) { return seat.host == parts_.host || seat.is_vacated(); });
  return seats;
}

std::vector<DiskScrubber::Step> RotMender::scrubs() {
  std::vector<DiskScrubber::Step> steps = parts_.log.scrubs([this] {
    TERCET_PROBE("host: found its log rotted");
    note_damage("the log");
    handler_.on_log_damaged();
  });
  for (const GuestId guest : parts_.inventory.guests()) {
    steps.emplace_back(
        [this, guest, slot = std::make_shared<uint32_t>()](const DiskScrubber::Done& done) {
          scrub_snapshot(guest, *slot, storage::SnapshotFile::Look::kAtDisk,
                         [slot, done](const SnapshotStore::Scrubbed& scrubbed) {
                           *slot = scrubbed.next_slot.value_or(0);
                           done(scrubbed.bytes, !scrubbed.next_slot);
                         });
        });
  }
  const auto fetch_again = [this](const std::string& hash, const Lifetime& asker) {
    note_damage("module " + hash);
    const auto put = [this, hash](SharedBytes wasm) { parts_.modules.put(hash, std::move(wasm)); };
    handler_.fetch(hash, asker.guard(put), asker.observe());
  };
  std::ranges::move(parts_.modules.scrubs(fetch_again), std::back_inserter(steps));
  return steps;
}

void RotMender::scrub_snapshot(GuestId guest, uint32_t first_slot, storage::SnapshotFile::Look look,
                               std::function<void(const SnapshotStore::Scrubbed&)> done) {
  SnapshotStore* snapshots = parts_.inventory.snapshots_of(guest);
  if (!snapshots || stopped_) return done({});
  const auto take = [this, guest,
                     done = std::move(done)](Result<SnapshotStore::Scrubbed> scrubbed) {
    if (!scrubbed) return handler_.on_disk_failure(scrubbed.error());
    if (scrubbed->found_damage) {
      TERCET_PROBE("host: found a snapshot rotted");
      note_damage(fmt::format("the snapshot of guest {}", guest));
    }
    handler_.mend_from_replica(guest, scrubbed->wanted);
    if (!scrubbed->next_slot) ask_for_pages(guest);
    done(*scrubbed);
  };
  snapshots->scrub(first_slot, look, lifetime_.guard(take));
}

// A transfer has met damage. Its guest may be paused until that is mended, and all the rest too.
void RotMender::scrub_snapshot_now(GuestId guest, uint32_t first_slot) {
  scrub_snapshot(guest, first_slot, storage::SnapshotFile::Look::kAtCache,
                 [this, guest](const SnapshotStore::Scrubbed& scrubbed) {
                   if (scrubbed.next_slot) return scrub_snapshot_now(guest, *scrubbed.next_slot);
                   suspects_.erase(guest);
                 });
}

// All at once, so that a broken one delays nothing.
void RotMender::ask_for_pages(GuestId guest) {
  const auto find_snapshots = [this, guest] { return parts_.inventory.snapshots_of(guest); };
  if (stopped_ || !find_snapshots() || !find_snapshots()->is_damaged()) return;
  for (const Member& peer : other_seats_of(guest)) {
    const std::pair key(guest, peer.host);
    const auto on_end = [this, key](const Result<>& written) {
      askers_.erase(key);
      if (!written) return handler_.on_disk_failure(written.error());
      handler_.mend_from_replica(key.first, {});
    };
    askers_.try_emplace(key, parts_.loop, parts_.network, guest, peer,
                        PageAsker::Handler{find_snapshots, on_end});
  }
}

void RotMender::note_damage(const std::string& file) {
  ++damage_found_;
  if (parts_.loop.now() - 1s < warned_of_damage_at_) return;
  warned_of_damage_at_ = parts_.loop.now();
  handler_.warn(fmt::format(
      "{} is damaged on the disk, and is mended as soon as it can be. The disk may be failing",
      file));
}

}  // namespace tercet::host
