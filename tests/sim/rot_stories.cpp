#include "sim/rot_stories.h"

#include "common/base/codec.h"
#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"
#include "protocol/core/frame.h"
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
void rot_files(Simulation& run, Machine& host, bool spares_cold_pages) {
  const uint64_t share = run.random.between(5, 100);
  for (const auto& [name, content] : host.disk.image()) {
    if (spares_cold_pages && name.starts_with(storage::kColdPagesPrefix)) continue;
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
  const auto reader =
      storage::SnapshotFile::open(copy, guest, storage::ReplicaKey::read_all(copy)->keys[guest])
          .value()
          ->read();
  auto piece = reader->next();
  while (piece && *piece) piece = reader->next();
  if (!piece || reader->checkpoint().is_genesis()) {
    run.narration.violation("{} has not mended its snapshot", host.name);
  }
}

Bytes decrypted(const Machine& host, const std::string& name, GuestId guest) {
  FakeDisk copy;
  copy.restore(host.disk.image());
  const auto file =
      storage::open_pages(copy, name, storage::ReplicaKey::read_all(copy)->keys[guest]).value();
  Bytes content(file->size().value(), '\0');
  TERCET_CHECK(file->read(0, content));
  return content;
}

// As a restart would.
void check_hash(Simulation& run, const Machine& host, GuestId guest) {
  FakeDisk copy;
  copy.restore(host.disk.image());
  const GuestSpec& spec = run.census.find(guest)->spec;
  const storage::SharedKey key = storage::ReplicaKey::read_all(copy)->keys[guest];
  const auto pages = std::make_shared<cold::PageFile>([&] {
    return storage::open_pages(copy, storage::file_name(storage::kColdPagesPrefix, guest.value),
                               key);
  });
  const auto snapshot = storage::SnapshotFile::open(copy, guest, key).value();
  snapshot->keep_cold_pages_in(*pages);
  const auto reader = snapshot->read();
  replica::Restorer restorer(spec);
  while (const auto piece = reader->next().value()) TERCET_CHECK(restorer.apply(*piece));
  const auto program = replica::load_program(copy.image().at("module-" + spec.module)).value();
  if (!restorer.finish(program, reader->checkpoint().hash, reader->cold())) {
    run.narration.violation("{} holds a snapshot that no restore would accept", host.name);
  }
}

// Every page.
void rot_snapshot(Simulation& run, Machine& host) {
  run.narration.say("FAULT: all of the snapshot of {} rots", host.name);
  for (const auto& [name, content] : host.disk.image()) {
    if (name.starts_with("snapshot-")) host.disk.rot(name, 2 * kPageSize, content.size());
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

// Another port on a broken host's machine, which sends made-up pages.
class FalseSupplier {
 public:
  enum class Way {
    kSlowly,  // A little faster than it must, not to be given up.
    kAsFastAsAsked,
    kAfterAHugeCore,  // For which it is given time.
  };

  FalseSupplier(World& world, const std::string& machine, Way way)
      : address(machine + ":7999"),
        way_(way),
        process_(world, machine),
        pace_(process_.loop.make_timer([this] { send_pages(); })),
        listener_(process_.network.listen(address, std::bind_front(&FalseSupplier::accept, this))
                      .value()) {}

  const Address address;

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    const auto on_message = [this](const SharedBytes&) {
      if (way_ == Way::kAsFastAsAsked) send_pages();
    };
    link_->start({on_message, [this] { pace_->cancel(); }});
    const uint32_t core_size = way_ == Way::kAfterAHugeCore ? 120 << 20 : 4;
    link_->send(encode(Checkpoint{.index = 1'000'000}, core_size));
    next_page_ = 0;
    for (int part = 0; part < 16 && way_ == Way::kAsFastAsAsked; ++part) send_pages();
    if (way_ == Way::kSlowly) send_pages();
  }

  void send_pages() {
    Delta piece{.core = next_page_ == 0 ? "core" : "", .data = Bytes(64 * kPageSize, 'x')};
    while (piece.pages.size() < 64) piece.pages.push_back(next_page_++);
    link_->send(encode(piece) + '\0');
    if (way_ == Way::kSlowly) pace_->set(process_.loop.now() + 40ms);
  }

  const Way way_;
  Process process_;
  std::unique_ptr<Timer> pace_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Link> link_;
  PageId next_page_ = 0;
};

}  // namespace

uint64_t rot_in_turn(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  const bool is_busy = run.random.percent(50);
  // A replica that reads a rotten cold page is not sound, and may be rebuilt once.
  const bool spares_cold_pages = !Simulation::guests_are_cold || seed % 2 == 1;
  const size_t unsound = spares_cold_pages ? 0 : run.census.find(guest)->assignment.seats.size();
  for (Machine* host : seats_of(run, guest)) {
    // A page that has changed since the last snapshot cannot be put back from the replica.
    if (is_busy) warm_up(run);
    run.await("the clients", 10s, [&] { return run.clients.idle(); });
    rot_files(run, *host, spares_cold_pages);
    for (Duration passed = 0s; passed < kTimeToMend; passed += 10s) run.pass(10s);
    check_files(run, *host, guest);
  }
  if (run.report_of(guest).value().counters.rebuilds > unsound) {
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
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  if (Simulation::guests_are_large) setup.fleet.hosts = setup.fleet.labels = 5;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  for (Machine* host : seats_of(run, guest)) {
    // Nothing reads the rot before a fourth seat is retired.
    if (Simulation::guests_are_large) run.custody.expect_rot(*host);
    rot_snapshot(run, *host);
  }
  if (Simulation::guests_are_large) {
    // So that the guest needs a transfer. A fourth seat would let it go on without one.
    Machine& lost = await_fourth_seat(run, guest);
    nemesis.kill(lost, kForGood);
    run.pass(100ms);
    run.await("another fourth seat", 10s, [&] { return &await_fourth_seat(run, guest) != &lost; });
    // The transfer has met the rot, so from here on only the disks count.
    run.custody.forget_rot();
    run.census.on_swap(*run.census.find(guest));
  }
  take_a_host_away(run, nemesis, guest);
  expect_replies(run, "replies from the new seats", 1s);
  run.pass(kTimeToMend);
  run.custody.forget_rot();
  run.census.on_swap(*run.census.find(guest));
  for (const Machine* host : seats_of(run, guest)) check_files(run, *host, guest);
  return conclude(run, nemesis);
}

uint64_t rot_meets_a_standby(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.large_guests = true;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  await_fourth_seat(run, guest);
  // Nothing reads the rot before the swap. So the swap is checked against what the seats held
  // before it, and again against the disks alone when they have had their time to mend.
  for (Machine* host : seats_of(run, guest)) {
    run.custody.expect_rot(*host);
    rot_snapshot(run, *host);
  }
  take_a_host_away(run, nemesis, guest);
  run.pass(kTimeToMend);
  run.custody.forget_rot();
  run.census.on_swap(*run.census.find(guest));
  for (const Machine* host : seats_of(run, guest)) check_files(run, *host, guest);
  return conclude(run, nemesis);
}

uint64_t rot_in_a_pause(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = 3;
  setup.fleet.gateway.checkpoint_ages = {};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  send_burst(run, 5, 30ms);
  run.await("the clients", 10s, [&] { return run.clients.idle(); });
  const std::vector<Machine*> seats = seats_of(run, guest);
  nemesis.cut_power(*seats[0], kForGood);
  const Errand* waiting = nullptr;
  if (run.random.percent(50)) {
    for (Machine* gateway : run.fleet.with_role(Role::kGateway)) nemesis.kill(*gateway, kForGood);
    if (run.random.percent(50)) nemesis.kill(*seats[1], 10ms);
  } else {
    // Until the gateway misses the third seat, the other two decide what comes.
    run.await("a pause", 5s, [&] { return run.report_of(guest)->state == GuestState::kPaused; });
    waiting = &run.clients.send(guest, kTallyCount, 0, {});
  }
  run.pass(run.random.spread(100ms, kTimeToMend));
  for (Machine* host : {seats[1], seats[2]}) {
    rot_snapshot(run, *host);
    run.pass(kTimeToMend);
    check_files(run, *host, guest);
  }
  if (waiting && !waiting->reply.empty()) run.narration.violation("the guest was not paused");
  seats[0]->disk.restore({});
  run.custody.note_damage(*seats[0]);
  return conclude(run, nemesis);
}

uint64_t rot_as_a_pause_begins(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = 3;
  setup.fleet.gateway.checkpoint_ages = {};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  send_burst(run, 5, 30ms);
  run.await("the clients", 10s, [&] { return run.clients.idle(); });
  const std::vector<Machine*> seats = seats_of(run, guest);
  nemesis.cut_power(*seats[0], kForGood);
  run.pass(3s);
  // In the seeds where two seats cannot decide these, no checkpoint follows.
  send_burst(run, 3, 100ms);
  run.pass(1s);
  rot_snapshot(run, *seats[1]);
  run.pass(2 * kTimeToMend);
  check_files(run, *seats[1], guest);
  return conclude(run, nemesis);
}

uint64_t rot_while_kept(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup(seed);
  setup.guests = 0;
  Simulation run(seed, tracing, setup);
  run.await("a leader", 5s, [&] { return run.fleet.leader(); });
  run.pass(2s);
  const Etcd::Copy older = run.world.etcd.copy();
  run.deploy("newer");
  run.await("the guest to serve", 5s, [&] {
    return !run.census.guests().empty() && run.healthy(run.census.guests().begin()->first);
  });
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  const std::vector<Machine*> seats = seats_of(run, guest);

  run.narration.say("FAULT: etcd is restored to before the guest");
  for (Machine& machine : run.fleet.machines()) run.fleet.cut_power(machine);
  run.world.etcd.restore(older);
  run.census.recount();
  for (Machine& machine : run.fleet.machines()) run.fleet.start(machine);
  run.await("the replicas to be kept", 5s, [&] {
    return std::ranges::all_of(
        seats, [](const Machine* host) { return host->host()->host().counters().kept_replicas; });
  });
  for (Machine* host : seats) {
    rot_snapshot(run, *host);
    run.pass(kTimeToMend);
    check_files(run, *host, guest);
    // Its log has been written again since, and must still say where the other seats are.
    for (Machine* each : seats) {
      run.fleet.cut_power(*each);
      run.fleet.start(*each);
    }
  }
  return run.narration.fingerprint();
}

uint64_t rot_before_a_deployment(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = 3;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const std::vector<Machine*> hosts = seats_of(run, run.census.guests().begin()->first);
  Machine& leader = *run.fleet.leader();
  leader.node->process.loop.defer([&leader] {
    leader.controller()->controller().stop("tally1", std::nullopt, [](const auto&) {});
  });
  run.await("the guest to stop", 5s, [&] { return run.census.guests().empty(); });
  run.pass(1s);

  run.narration.say("FAULT: the log of {} rots", hosts[0]->name);
  for (const auto& [name, content] : hosts[0]->disk.image()) {
    if (name.starts_with("log-")) hosts[0]->disk.rot(name, 20, 1);
  }
  run.custody.note_damage(*hosts[0], Custody::Toll::kAtNextStart);
  const bool has_time_to_mend = run.random.percent(30);
  for (int part = 0; part < 6 && has_time_to_mend; ++part) run.pass(kTimeToMend / 6);
  run.deploy("tally2");
  run.await("the guest to serve", 5s, [&] {
    return !run.census.guests().empty() && run.healthy(run.census.guests().begin()->first);
  });
  warm_up(run);

  // The second disk is then wiped, or comes back old.
  const bool may_damage = run.custody.may_damage(*hosts[1]);
  if (has_time_to_mend && !may_damage) run.narration.violation("old rot still excuses a disk");
  const FakeDisk::Image image = run.random.percent(50) ? FakeDisk::Image() : hosts[1]->disk.image();
  warm_up(run);
  nemesis.black_out(*hosts[1], 1s);
  if (may_damage) {
    run.custody.note_damage(*hosts[1]);
    hosts[1]->disk.restore(image);
  }
  return conclude(run, nemesis);
}

uint64_t flip_before_a_write(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  warm_up(run);
  come_to_rest(run);
  for (Machine* host : seats_of(run, guest)) {
    nemesis.flip_bit_of_next_snapshot(*host, guest);
    send_burst(run, 1, 1ms);
    run.pass(kTimeToMend);
    check_hash(run, *host, guest);
  }
  nemesis.black_out(nemesis.some_host(), 1s);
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
      if (name.starts_with("snapshot-") &&
          decrypted(*host, name, spec.id).find(planted) != Bytes::npos) {
        run.narration.violation("{} has taken the forged state", host->name);
      }
    }
  }
  run.world.fabric.tamper = tamper_before;
  return conclude(run, nemesis, 2s);
}

namespace {

uint64_t face_a_false_supplier(uint64_t seed, bool tracing, FalseSupplier::Way way) {
  using protocol::ToFollower;
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  if (way == FalseSupplier::Way::kAsFastAsAsked) {
    setup.spec.memory_mib = GuestSpec{}.memory_mib;
    setup.fleet.pace.bulk = 1ms;
  }
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  warm_up(run);
  come_to_rest(run);
  const std::vector<Machine*> seats = seats_of(run, run.census.guests().begin()->first);
  const FalseSupplier liar(run.world, seats[0]->name, way);
  // A broken host can answer on its own port as it likes, and can be the first by not lagging.
  const auto tamper_before = run.world.fabric.tamper;
  run.world.fabric.tamper = [&](const std::string& from, const std::string& to, Bytes& message) {
    tamper_before(from, to, message);
    const auto opened = protocol::open_frame(SharedBytes(Bytes(message)));
    if (!from.starts_with('g') || !opened) return;
    protocol::FrameWriter changed;
    bool has_an_order = false;
    const auto change = [&](protocol::Addressed<ToFollower> each) {
      if (auto* order = std::get_if<protocol::Rebuild>(&each.message)) {
        order->suppliers.insert(order->suppliers.begin(), {{seats[0]->name}, liar.address});
        has_an_order = true;
      }
      changed.add(each.guest, each.session, each.message);
    };
    if (protocol::read_messages<ToFollower>(opened->second, change) && has_an_order) {
      message = changed.finish(opened->first);
    }
  };
  nemesis.kill(*seats[1], kForGood);
  run.pass(100ms);
  expect_replies(run, "replies in spite of false pages", 2s);
  run.world.fabric.tamper = tamper_before;
  return conclude(run, nemesis);
}

}  // namespace

uint64_t false_pages(uint64_t seed, bool tracing) {
  return face_a_false_supplier(seed, tracing, FalseSupplier::Way::kSlowly);
}

uint64_t flood_of_false_pages(uint64_t seed, bool tracing) {
  return face_a_false_supplier(seed, tracing, FalseSupplier::Way::kAsFastAsAsked);
}

uint64_t false_core(uint64_t seed, bool tracing) {
  return face_a_false_supplier(seed, tracing, FalseSupplier::Way::kAfterAHugeCore);
}

uint64_t quick_forger(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 4;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  warm_up(run);
  come_to_rest(run);
  const std::vector<Machine*> seats = seats_of(run, run.census.guests().begin()->first);
  const auto tamper_before = run.world.fabric.tamper;
  run.world.fabric.tamper = [&](const std::string& from, const std::string& to, Bytes& message) {
    tamper_before(from, to, message);
    if (from != seats[0]->name || !to.starts_with('h')) return;
    Decoder decoder(message);
    auto checkpoint = decoder.take<Checkpoint>();
    const auto core_size = decoder.take<uint32_t>();
    if (!decoder.ok() || !decoder.at_end()) return;
    run.narration.say("FAULT: {} gives {} a snapshot that was not agreed", from, to);
    checkpoint.mac.low ^= 1;
    message = encode(checkpoint, core_size);
  };
  seats[2]->node->process.loop.pace.bulk = 200ms;
  nemesis.kill(*seats[1], kForGood);
  run.pass(100ms);
  const GuestId guest = run.census.guests().begin()->first;
  run.await("the slow supplier's snapshot to be taken", 5s, [&] { return run.healthy(guest); });
  run.world.fabric.tamper = tamper_before;
  return conclude(run, nemesis);
}

}  // namespace tercet::sim
