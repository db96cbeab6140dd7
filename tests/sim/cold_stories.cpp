#include "sim/cold_stories.h"

#include "guest/cold/cold_tree.h"
#include "guest/cold/tree_scrub.h"
#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

constexpr Duration kTimeToMendColdPages = 40s;

std::string name_of_pages(GuestId guest) {
  return storage::file_name(storage::kColdPagesPrefix, guest.value);
}

// A copy of what a restart would find.
struct StoredColdPages {
  StoredColdPages(const Machine& host, GuestId guest) {
    disk.restore(host.disk.image());
    const storage::SharedKey key = storage::ReplicaKey::read_all(disk)->keys[guest];
    const auto pages = std::make_shared<cold::PageFile>(
        [this, guest, key] { return storage::open_pages(disk, name_of_pages(guest), key); });
    const auto snapshot = storage::SnapshotFile::open(disk, guest, key).value();
    snapshot->keep_cold_pages_in(*pages);
    version = snapshot->read()->cold();
  }

  FakeDisk disk;
  cold::SharedVersion version;
};

Simulation::Setup draw_cold_setup(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.has_cold_pages = true;
  return setup;
}

void work_and_rest(Simulation& run) {
  warm_up(run);
  send_burst(run, 30, 200ms);
  run.pass(200ms);
  run.await("the clients", 10s, [&] { return run.clients.idle(); });
  run.pass(20s);
}

}  // namespace

void check_cold_pages(Simulation& run, const Machine& host, GuestId guest) {
  const StoredColdPages stored(host, guest);
  if (!stored.version || !cold::read_all_pages(stored.version))
    run.narration.violation("{} has not mended its cold pages", host.name);
}

void spoil_cold_pages(Simulation& run, Machine& host, GuestId guest) {
  const std::string name = name_of_pages(guest);
  const uint64_t size = host.disk.image().at(name).size();
  const uint64_t how = run.random.below(6), share = run.random.between(2, 100);
  run.narration.say("FAULT: the cold pages of {} are spoiled, in manner {}", host.name, how);
  if (how == 0) {
    TERCET_CHECK(host.disk.remove(name) && host.disk.sync_names());
  } else if (how == 1) {
    const auto file = host.disk.open(name).value();
    TERCET_CHECK(file->truncate(run.random.below(size)) && file->sync());
  }
  for (uint64_t page = 0; how > 1 && page < size; page += kPageSize) {
    if (run.random.percent(share)) host.disk.rot(name, page + run.random.below(kPageSize));
  }
}

uint64_t cold_pages_rot_in_turn(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_cold_setup(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  work_and_rest(run);
  for (int round = 0; round < 3; ++round) {
    Machine& host = *seats_of(run, guest)[0];
    if (run.random.percent(30)) nemesis.cut_power(host, run.random.spread(1ms, 1s));
    spoil_cold_pages(run, host, guest);
    if (run.random.percent(50)) warm_up(run);
    run.pass(kTimeToMendColdPages);
    for (const Machine* seat : seats_of(run, guest)) check_cold_pages(run, *seat, guest);
  }
  nemesis.black_out(nemesis.some_host(), 1s);
  return conclude(run, nemesis);
}

uint64_t idle_archive_rots(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_cold_setup(seed);
  setup.fleet.archivers = 1;
  setup.fleet.archiver.snapshots.longest_replay = 100ms;
  setup.fleet.gateway.checkpoint_ages = {100ms, 0ms};
  Simulation run(seed, tracing, setup);
  Machine& machine = *run.fleet.with_role(Role::kArchiver).front();
  const auto& counters = dynamic_cast<const ArchiverNode&>(*machine.node).archiver().counters();
  work_and_rest(run);
  run.pass(60s);
  const uint64_t stored = counters.snapshots_stored;
  const std::string name = name_of_pages(run.census.guests().begin()->first);
  machine.disk.rot(name, 0, machine.disk.image().at(name).size());
  run.await("the archiver to fetch the pages again", kTimeToMendColdPages,
            [&] { return counters.snapshots_stored > stored; });
  return run.narration.fingerprint();
}

uint64_t cold_pages_rot_everywhere(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_cold_setup(seed);
  setup.fleet.hosts = 3;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  work_and_rest(run);
  const std::vector<Machine*> seats = seats_of(run, guest);
  if (run.random.percent(50)) nemesis.black_out(nemesis.some_host(), 1s);
  // Each page is left on one seat.
  for (size_t turn = 0; turn < seats.size(); ++turn) {
    const StoredColdPages stored(*seats[turn], guest);
    cold::ColdTree tree(stored.version);
    for (uint32_t page = *tree.next_page(0); page < cold::kMaxPages;
         page = *tree.next_page(page + 1)) {
      if (page % seats.size() == turn || run.random.percent(50)) continue;
      seats[turn]->disk.rot(name_of_pages(guest), uint64_t{tree.find({0, page})->slot} * kPageSize);
    }
  }
  if (run.random.percent(50)) warm_up(run);
  run.pass(kTimeToMendColdPages);
  for (const Machine* seat : seats) check_cold_pages(run, *seat, guest);
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
