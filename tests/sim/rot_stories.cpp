#include "sim/rot_stories.h"

#include "common/base/codec.h"
#include "host/storage/snapshot_file.h"
#include "sim/scenes.h"
#include "support/collision.h"

namespace tercet::sim {
namespace {

// As docs/guarantees.md states it.
constexpr Duration kTimeToMend = 60s;

// Until every seat has a snapshot of all that the guest has done.
void come_to_rest(Simulation& run) {
  run.await("the clients", 10s, [&] { return run.clients.idle(); });
  run.pass(20s);
}

// Roots, indexes, cores, pages, blocks and modules are all hit in some seeds, and spared in others.
void rot_files(Simulation& run, Machine& host) {
  const uint64_t share = run.random.between(5, 100);
  for (const auto& [name, content] : host.disk.image()) {
    if (run.random.percent(10) && name.starts_with("snapshot-")) {
      run.narration.say("FAULT: {} of {} is gone", name, host.name);
      const auto on_remove = std::exchange(host.disk.on_remove, nullptr);
      TERCET_CHECK(host.disk.remove(name) && host.disk.sync_names());
      host.disk.on_remove = on_remove;
      continue;
    }
    for (uint64_t page = 0; page < content.size(); page += kPageSize) {
      if (!run.random.percent(share)) continue;
      const uint64_t offset = page + run.random.below(run.random.between(1, kPageSize));
      run.narration.say("FAULT: {} of {} rots at {}", name, host.name, offset);
      host.disk.rot(name, offset, run.random.percent(50) ? 1 : 512);
    }
  }
}

// On a copy, since to open a snapshot writes to it.
void check_files(Simulation& run, const Machine& host, GuestId guest) {
  FakeDisk copy;
  copy.restore(host.disk.image());
  for (const auto& [name, content] : copy.image()) {
    if (name.starts_with("module-") && !name.ends_with(to_hex(sha256(content)))) {
      run.narration.violation("{} has not mended {}", host.name, name);
    }
  }
  const auto reader = storage::SnapshotFile::open(copy, guest).value()->read();
  auto piece = reader->next();
  while (piece && *piece) piece = reader->next();
  if (!piece || reader->checkpoint().is_genesis()) {
    run.narration.violation("{} has not mended its snapshot", host.name);
  }
}

void take_a_host_away(Simulation& run, Nemesis& nemesis, GuestId guest) {
  Machine& host = *seats_of(run, guest)[0];
  if (run.random.percent(50)) {
    nemesis.kill(host, kForGood);
  } else {
    nemesis.drain(host, kForGood);
  }
  run.await("another host to take the seat", 3s, [&] {
    const std::vector<Member>& seats = run.census.find(guest)->assignment.seats;
    return run.healthy(guest) && std::ranges::count(seats, HostId{host.name}, &Member::host) == 0;
  });
}

}  // namespace

uint64_t rot_in_turn(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  const bool is_busy = run.random.percent(50);
  for (Machine* host : seats_of(run, guest)) {
    // A page that has changed since the last snapshot cannot be put back from the replica.
    if (is_busy) warm_up(run);
    run.await("the clients", 10s, [&] { return run.clients.idle(); });
    rot_files(run, *host);
    for (Duration passed = 0s; passed < kTimeToMend; passed += 10s) run.pass(10s);
    check_files(run, *host, guest);
  }
  if (run.report_of(guest).value().counters.rebuilds > 0) {
    run.narration.violation("a sound replica was given up");
  }
  if (run.random.percent(50)) {
    nemesis.black_out(nemesis.some_host(), 1s);
  } else {
    take_a_host_away(run, nemesis, guest);
  }
  return conclude(run, nemesis);
}

uint64_t rot_meets_a_transfer(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  for (Machine* host : seats_of(run, guest)) {
    for (const auto& [name, content] : host->disk.image()) {
      if (name.starts_with("snapshot-")) host->disk.rot(name, 2 * kPageSize, content.size());
    }
  }
  take_a_host_away(run, nemesis, guest);
  expect_replies(run, "replies from the new seats", 1s);
  return conclude(run, nemesis);
}

uint64_t restores_fail(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  const std::vector<Machine*> seats = seats_of(run, guest);
  if (run.random.percent(50)) nemesis.kill(nemesis.some_gateway(), 100ms);
  for (Machine* host : seats) {
    run.fleet.kill(*host);
    run.fleet.start(*host);
    host->disk.fails_to_read = true;
  }
  run.send_traffic(1s);
  run.pass(run.random.spread(500ms, 20s));
  for (Machine* host : seats) host->disk.fails_to_read = false;
  return conclude(run, nemesis);
}

uint64_t forged_state(uint64_t seed, bool tracing) {
  constexpr uint64_t kPlanted = 0x0123'4567'89ab'cdef;
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestSpec spec = run.census.guests().begin()->second.spec;
  warm_up(run);
  come_to_rest(run);
  const std::vector<Machine*> seats = seats_of(run, spec.id);
  const auto tamper_before = run.world.fabric.tamper;
  run.world.fabric.tamper = [&](const std::string& from, const std::string& to, Bytes& message) {
    tamper_before(from, to, message);
    if (from != seats[0]->name || message.size() < kPageSize) return;
    auto piece = decode<Delta>(ByteView(message).substr(0, message.size() - 1));
    if (!piece || piece->pages.empty()) return;
    run.narration.say("FAULT: {} forges a page for {}", from, to);
    plant_in_page(piece->data.data(), kPlanted, spec.seed);
    message = encode(*piece) + message.back();
  };
  nemesis.kill(*seats[1], kForGood);
  run.pass(1s);
  expect_replies(run, "replies in spite of the forger", 1s);
  for (Machine* host : run.fleet.with_role(Role::kHost)) {
    for (const auto& [name, content] : host->disk.image()) {
      const ByteView planted(reinterpret_cast<const char*>(&kPlanted), sizeof kPlanted);
      if (name.starts_with("snapshot-") && content.find(planted) != Bytes::npos) {
        run.narration.violation("{} has taken the forged state", host->name);
      }
    }
  }
  run.world.fabric.tamper = tamper_before;
  return conclude(run, nemesis, 2s);
}

}  // namespace tercet::sim
