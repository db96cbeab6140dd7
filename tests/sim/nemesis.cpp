#include "sim/nemesis.h"

#include <array>

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "sim/mangle.h"

namespace tercet::sim {

const std::vector<Nemesis::Fault> Nemesis::kFaults = {
    {"kill", &Nemesis::kill, Aim::kHost},
    {"kill", &Nemesis::kill, Aim::kGateway},
    {"kill", &Nemesis::kill, Aim::kAny},
    {"power cut", &Nemesis::cut_power, Aim::kHost},
    {"power cut", &Nemesis::cut_power, Aim::kAny},
    {"blackout", &Nemesis::black_out, Aim::kAny},
    {"pause", &Nemesis::pause, Aim::kHost},
    {"pause", &Nemesis::pause, Aim::kAny},
    {"isolation", &Nemesis::isolate, Aim::kAny},
    {"cut", &Nemesis::cut_one_path, Aim::kHost},
    {"cut", &Nemesis::cut_one_path, Aim::kGateway},
    {"stranding", &Nemesis::strand, Aim::kGateway},
    {"split", &Nemesis::split, Aim::kAny},
    {"reset", &Nemesis::reset_links, Aim::kAny},
    {"slow CPU", &Nemesis::slow_cpu, Aim::kAny},
    {"slow disk", &Nemesis::slow_disk, Aim::kHost},
    {"hung disk", &Nemesis::hang_disk, Aim::kHost},
    {"slow network", &Nemesis::slow_network, Aim::kAny},
    {"bad clock", &Nemesis::upset_clock, Aim::kAny},
    {"wrong calendar", &Nemesis::upset_calendar, Aim::kAny},
    {"etcd outage", &Nemesis::stop_etcd, Aim::kAny},
    {"etcd trouble", &Nemesis::upset_etcd, Aim::kAny},
    {"disk failure", &Nemesis::break_disk, Aim::kHost},
    {"wipe", &Nemesis::wipe, Aim::kHost},
    {"destruction", &Nemesis::destroy, Aim::kHost},
    {"old disk", &Nemesis::restore_old_disk, Aim::kHost},
    {"bit rot", &Nemesis::rot, Aim::kHost},
    {"flipped bit", &Nemesis::corrupt, Aim::kHost},
    {"damaged log", &Nemesis::damage_log, Aim::kHost},
    {"damaged frames", &Nemesis::damage_frames, Aim::kHost},
    {"drain", &Nemesis::drain, Aim::kHost},
    {"move", &Nemesis::move_guest, Aim::kGateway},
    {"churn", &Nemesis::churn, Aim::kGateway},
    {"upgrade", &Nemesis::upgrade, Aim::kHost},
    {"upgrade", &Nemesis::upgrade, Aim::kGateway},
    {"clean stop", &Nemesis::retire, Aim::kGateway},
};

Nemesis::Nemesis(Simulation& simulation, Duration longest)
    : simulation_(simulation),
      random_(simulation.random.fork()),
      fleet_(simulation.fleet),
      longest_(longest) {
  const uint64_t share = random_.between(10, 70);
  while (repertoire_.size() < 2) {
    for (const Fault& fault : kFaults) {
      if (random_.percent(share)) repertoire_.push_back(&fault);
    }
  }
  simulation.on_event = std::bind_front(&Nemesis::observe, this);
}

void Nemesis::observe(Machine& machine, GuestId guest, const trace::Event& event) {
  if (std::holds_alternative<trace::Diverged>(event) && !gave_cause_to_diverge_) {
    simulation_.narration.violation("a replica of guest {} diverged for no reason", guest);
  }
  if (awaited_event_ != event.index()) return;
  awaited_event_.reset();
  simulation_.world.scheduler.after(random_.between(0ns, 600us), [this, &machine] {
    const Fault& fault = *random_.pick(repertoire_);
    const bool fits = (fault.aim == Aim::kHost) == (machine.role == Role::kHost);
    if (!healed_) inflict(fault, fits || fault.aim == Aim::kAny ? machine : choose(fault.aim));
  });
}

void Nemesis::strike() {
  const Fault& fault = *random_.pick(repertoire_);
  inflict(fault, choose(fault.aim));
}

void Nemesis::ambush() { awaited_event_ = random_.below(std::variant_size_v<trace::Event>); }

void Nemesis::inflict(const Fault& fault, Machine& machine) {
  if (Machine& host = some_host(); random_.percent(30)) backups_[&host] = host.disk.image();
  const Duration lasts = random_.spread(random_.percent(30) ? 1ms : longest_ / 30, longest_);
  simulation_.narration.say("FAULT: {} at {}, for {:.0f} ms", fault.name, machine.name,
                            to_milliseconds(lasts));
  (this->*fault.inflict)(machine, lasts);
}

const cluster::GuestRecord* Nemesis::some_guest() {
  const auto& guests = simulation_.census.guests();
  return guests.empty() ? nullptr : &random_.pick(guests).second;
}

Machine& Nemesis::some_host() {
  const cluster::GuestRecord* guest = some_guest();
  if (!guest) return *fleet_.with_role(Role::kHost).front();
  const std::vector<HostId> members = members_of(guest->assignment);
  return fleet_.named(random_.pick(members).value);
}

Machine& Nemesis::some_seat() {
  return fleet_.named(random_.pick(some_guest()->assignment.seats).host.value);
}

Machine& Nemesis::some_gateway() {
  const cluster::GuestRecord* guest = some_guest();
  if (!guest) return *fleet_.with_role(Role::kGateway).front();
  return fleet_.named(guest->assignment.gateway.value);
}

Machine& Nemesis::choose(Aim aim) {
  if (aim == Aim::kHost) return some_host();
  if (aim == Aim::kGateway) return some_gateway();
  const uint64_t draw = random_.below(100);
  if (draw < 35) return some_host();
  if (draw < 70) return some_gateway();
  return draw < 85 && fleet_.leader() ? *fleet_.leader() : random_.pick(fleet_.machines());
}

void Nemesis::mend_after(Duration lasts, Task mend) {
  mends_[++mends_made_] = std::move(mend);
  simulation_.world.scheduler.after(lasts, [this, number = mends_made_] {
    if (const auto due = mends_.extract(number)) due.mapped()();
  });
}

void Nemesis::heal() {
  healed_ = true;
  while (!mends_.empty()) mends_.extract(mends_.begin()).mapped()();
  for (Machine& machine : fleet_.machines()) fleet_.start(machine);
  simulation_.pass(std::max(0ns, last_waking_ - simulation_.world.scheduler.now()));
  simulation_.world.scheduler.after(5s, lifetime_.guard([this] { undo_drains_if_needed(); }));
}

// Processes.

void Nemesis::kill(Machine& machine, Duration lasts) {
  fleet_.kill(machine);
  mend_after(lasts, [this, &machine] { fleet_.start(machine); });
}

void Nemesis::cut_power(Machine& machine, Duration lasts) {
  fleet_.cut_power(machine);
  mend_after(lasts, [this, &machine] { fleet_.start(machine); });
}

void Nemesis::crash(Machine& machine, Duration lasts) {
  random_.percent(50) ? kill(machine, lasts) : cut_power(machine, lasts);
}

void Nemesis::black_out(Machine&, Duration lasts) {
  TERCET_PROBE("fault: every machine loses power");
  for (Machine& machine : fleet_.machines()) cut_power(machine, random_.between(0ns, lasts));
}

void Nemesis::pause(Machine& machine, Duration lasts) {
  if (machine.node) machine.node->process.loop.pause_for(lasts);
  last_waking_ = std::max(last_waking_, simulation_.world.scheduler.now() + lasts);
}

void Nemesis::slow(Machine& machine, FakeLoop::Pace pace, Duration lasts) {
  if (machine.node) machine.node->process.loop.pace = pace;
  mend_after(lasts, [this, &machine] {
    if (machine.node) machine.node->process.loop.pace = fleet_.plan().pace;
  });
}

void Nemesis::slow_cpu(Machine& machine, Duration lasts) {
  const Duration wait = random_.spread(2ms, 100ms);
  FakeLoop::Pace pace = fleet_.plan().pace;
  pace.reaction = pace.log = pace.guest = wait;
  pace.bulk = 4 * wait;
  pace.cpu_percent = 5;
  slow(machine, pace, lasts);
}

void Nemesis::stall_guests(Machine& host, Duration lasts) {
  FakeLoop::Pace pace = fleet_.plan().pace;
  pace.guest = random_.spread(2ms, 1s);
  slow(host, pace, lasts);
}

void Nemesis::upset_clock(Machine& machine, Duration) {
  if (!machine.node) return;
  FakeLoop& loop = machine.node->process.loop;
  const int sign = random_.percent(50) ? 1 : -1;
  loop.step_wall_clock(sign * random_.spread(1ms, 100s));
  const int64_t drift = sign * static_cast<int64_t>(random_.below(1000));
  loop.set_drift(drift);
  if (machine.gateway()) simulation_.gateway_drift = std::max(simulation_.gateway_drift, drift);
  if (random_.percent(50)) return;
  gave_cause_to_diverge_ = true;  // It may propose far in the future.
  fleet_.leap(machine, random_.spread(1ms, 10s), simulation_.timing().release);
}

Duration draw_calendar_error(Random& random) {
  const Duration error = random.spread(25h, 30 * 24h);
  return random.percent(50) ? error : -error;
}

// Two wrong machines can outvote the others, and so can one that has set the guest's calendar at
// its deployment, while a third is silent. Even then no key may count as new twice.
void Nemesis::upset_calendar(Machine& machine, Duration lasts) {
  fleet_.set_calendar_error(machine.label, draw_calendar_error(random_));
  mend_after(lasts, [this, &machine] { fleet_.set_calendar_error(machine.label, 0ns); });
  upset_calendars_.insert(machine.label);
  simulation_.clients.calendar_may_be_wrong = [several = upset_calendars_.size() >
                                                         1](const GuestSpec& spec) {
    return several || abs(spec.born - FakeLoop::kBeginning) > 24h;
  };
}

// The network.

void Nemesis::cut(const std::string& from, const std::string& to, Duration lasts) {
  simulation_.world.fabric.cut(from, to);
  mend_after(lasts, [this, from, to] { simulation_.world.fabric.mend(from, to); });
}

void Nemesis::isolate(Machine& machine, Duration lasts) {
  const uint64_t ways = random_.between(1, 3);
  const auto cut_from = [&](const std::string& other) {
    if (ways & 1) cut(machine.name, other, lasts);
    if (ways & 2) cut(other, machine.name, lasts);
  };
  for (const Machine& other : fleet_.machines()) cut_from(other.name);
  cut_from(Etcd::kMachine);
}

// A node that is cut off from etcd and the controllers alone goes on with stale news.
void Nemesis::cut_one_path(Machine& machine, Duration lasts) {
  std::vector<std::string> others;
  if (random_.percent(50)) {
    others = {machine.role == Role::kHost ? some_gateway().name : some_host().name};
  } else {
    others = {Etcd::kMachine};
    for (const Machine* other : fleet_.with_role(Role::kController)) others.push_back(other->name);
  }
  const uint64_t ways = std::min<uint64_t>(random_.between(1, 5), 3);
  for (const std::string& other : others) {
    simulation_.narration.say("  between {} and {}, ways {}", machine.name, other, ways);
    if (ways & 1) cut(machine.name, other, lasts);
    if (ways & 2) cut(other, machine.name, lasts);
  }
}

// The gateway's last entries reach only some of the seats, and the next may not hear from those.
void Nemesis::strand(Machine& gateway, Duration lasts) {
  const Duration last_words = random_.spread(2ms, 60ms);
  Machine& heir = some_host();
  for (const Machine* host : fleet_.with_role(Role::kHost)) {
    if (host != &heir && random_.percent(70)) cut(gateway.name, host->name, last_words + 1ms);
  }
  if (const auto* guest = some_guest())
    simulation_.clients.send_burst(guest->spec.id, 4, last_words);
  simulation_.world.scheduler.after(last_words, [this, &gateway, &heir, lasts] {
    if (healed_) return;
    cut_power(gateway, random_.spread(1ms, 50ms));
    if (random_.percent(60)) isolate(heir, lasts);
  });
}

void Nemesis::split(Machine&, Duration lasts) {
  std::vector<std::string> sides[2] = {{Etcd::kMachine}, {}};
  for (const Machine& machine : fleet_.machines()) {
    sides[random_.percent(35)].push_back(machine.name);
  }
  for (const std::string& one : sides[1]) {
    simulation_.narration.say("  {} is on the side without etcd", one);
    for (const std::string& other : sides[0]) {
      cut(one, other, lasts);
      cut(other, one, lasts);
    }
  }
}

void Nemesis::reset_links(Machine& machine, Duration) {
  simulation_.world.fabric.reset_links(machine.name, 70);
}

void Nemesis::slow_network(Machine& machine, Duration lasts) {
  Fabric& fabric = simulation_.world.fabric;
  fabric.slow_down(machine.name, {random_.spread(1ms, 100ms), random_.spread(1ms, 100ms)});
  mend_after(lasts, [&] { fabric.slow_down(machine.name, {0ns, 0ns}); });
}

void Nemesis::stop_etcd(Machine&, Duration lasts) {
  simulation_.world.etcd.available = false;
  mend_after(lasts, [this] { simulation_.world.etcd.available = true; });
}

void Nemesis::upset_etcd(Machine&, Duration lasts) {
  Etcd& etcd = simulation_.world.etcd;
  if (random_.percent(50)) etcd.break_watches();
  etcd.lost_reply_percent = random_.below(50);
  etcd.latency = random_.spread(2ms, 300ms);
  mend_after(lasts, [&etcd] {
    etcd.lost_reply_percent = 0;
    etcd.latency = Etcd::kUsualLatency;
  });
}

// Disks and memory.

void Nemesis::slow_disk(Machine& host, Duration lasts) {
  FakeLoop::Pace pace = fleet_.plan().pace;
  pace.bulk = random_.spread(5ms, 500ms);
  if (random_.percent(70)) pace.log = pace.bulk;
  slow(host, pace, lasts);
}

void Nemesis::hang_disk(Machine& host, Duration lasts) {
  FakeLoop::Pace pace = fleet_.plan().pace;
  pace.log = pace.bulk = 4 * lasts;
  last_waking_ = std::max(last_waking_, simulation_.world.scheduler.now() + 5 * lasts);
  slow(host, pace, lasts);
}

// Either the host sees the error, or it crashes in the middle of that write or sync.
void Nemesis::break_disk(Machine& host, Duration lasts) {
  if (!broken_disks_.insert(&host).second) return;
  host.disk.fail_after(random_.below(20), [this, &host, lasts] {
    TERCET_PROBE("fault: a write or sync fails");
    if (random_.percent(50)) return;
    simulation_.world.scheduler.after(0ns, [this, &host, lasts] {
      if (!healed_) crash(host, lasts);
    });
  });
  mend_after(lasts, [this, &host] {
    if (host.disk.failing()) fleet_.kill(host);
    host.disk.repair();
    broken_disks_.erase(&host);
    fleet_.start(host);
  });
}

void Nemesis::wipe(Machine& host, Duration lasts) {
  crash(host, lasts);
  if (!simulation_.custody.may_damage(host)) return;
  TERCET_PROBE("fault: a disk is wiped");
  simulation_.custody.note_damage(host);
  host.disk.restore({});
}

void Nemesis::lose_files(Machine& host, Duration lasts) {
  crash(host, lasts);
  if (!simulation_.custody.may_damage(host)) return;
  FakeDisk::Image image = host.disk.image();
  for (int count = random_.percent(70) ? 1 : 3; count > 0 && !image.empty(); --count) {
    const std::string name = random_.pick(image).first;
    simulation_.narration.say("FAULT: {} of {} is gone", name, host.name);
    image.erase(name);
    // A log with a part missing is refused, which counts as a divergence.
    gave_cause_to_diverge_ |= name.starts_with("log-");
  }
  simulation_.custody.note_damage(host);
  host.disk.restore(image);
}

void Nemesis::restore_old_disk(Machine& host, Duration lasts) {
  if (!backups_.contains(&host) || !simulation_.custody.may_damage(host)) {
    backups_[&host] = host.disk.image();
    return;
  }
  TERCET_PROBE("fault: an old disk comes back");
  crash(host, lasts);
  simulation_.custody.note_damage(host);
  host.disk.restore(backups_[&host]);
}

void Nemesis::rot(Machine& host, Duration lasts) {
  if (!simulation_.custody.may_damage(host) || !host.disk.rot()) return;
  TERCET_PROBE("fault: a bit rots on a disk");
  simulation_.custody.note_damage(host, Custody::Toll::kAtNextStart);
  if (random_.percent(70)) crash(host, lasts);
}

// It is lost for good, and the operator says so. An empty machine of the same name comes later.
void Nemesis::destroy(Machine& host, Duration lasts) {
  if (!simulation_.custody.may_damage(host)) return;
  fleet_.cut_power(host);
  simulation_.custody.note_damage(host);
  host.disk.restore({});
  mend_after(lasts + 2s, [this, &host] { fleet_.start(host); });
  simulation_.world.scheduler.after(1800ms, [this, &host, life = host.lives] {
    if (host.lives != life) return;
    TERCET_PROBE("fault: a host is forgotten");
    simulation_.custody.note_forgotten(host);
    instruct([&host](auto& leader, auto done) { leader.forget(host.name, done); });
  });
}

// Many bits, so that some fall where the guest reads and writes. Any number of replicas may be hit,
// since they will not go wrong in the same way.
void Nemesis::corrupt(Machine& host, Duration) {
  const cluster::GuestRecord* guest = some_guest();
  if (!guest) return;
  for (uint64_t bits = random_.between(1, 40); bits > 0; --bits) {
    simulation_.world.scheduler.after(random_.between(0ms, 30ms),
                                      [this, &host, id = guest->spec.id] {
                                        if (!healed_) flip_bit(host, id);
                                      });
  }
}

void Nemesis::flip_bit_of_next_snapshot(Machine& host, GuestId guest) {
  simulation_.narration.say("FAULT: a bit is to flip in the next snapshot of {}", host.name);
  gave_cause_to_diverge_ = true;
  host.host()->host().corrupt_next_snapshot(guest, random_.below(UINT64_MAX));
}

void Nemesis::flip_bit(Machine& host, GuestId guest) {
  if (!host.node || !host.host()->host().corrupt(guest)) return;
  TERCET_PROBE("fault: a bit flips in a replica");
  gave_cause_to_diverge_ = true;
}

// Half the time it is one bit of a batch's inputs, and otherwise any field.
void Nemesis::damage(protocol::Entry& entry) {
  simulation_.narration.say("FAULT: a copy of entry {} is damaged", entry.index);
  if (entry.inputs.empty() || random_.percent(50)) return Mangler(random_)(entry);
  Bytes inputs(entry.inputs.view());
  inputs[random_.below(inputs.size())] ^= static_cast<char>(1 << random_.below(8));
  entry.inputs = SharedBytes(std::move(inputs));
}

// The newest entries are the ones that no third seat may have yet.
void Nemesis::damage_log(Machine& host, Duration) {
  const cluster::GuestRecord* guest = some_guest();
  if (!guest || !host.node || !simulation_.custody.may_damage(host)) return;
  const protocol::FollowerLog* log = host.host()->host().log_of(guest->spec.id);
  if (!log || log->empty()) return;
  TERCET_PROBE("fault: an entry is damaged in a host's memory");
  simulation_.custody.note_damage(host);
  gave_cause_to_diverge_ = true;
  const Index kept = log->last() - log->first() + 1;
  const Index back = random_.below(random_.percent(70) ? std::min<Index>(kept, 3) : kept);
  damage(const_cast<protocol::Entry&>((*log)[log->last() - back]));  // NOLINT(*-const-cast)
}

void Nemesis::damage_frames(Machine& host, Duration lasts) {
  Originals& originals = simulation_.originals;
  originals.damage = [this, &host](const Machine& receiver, protocol::Entry& entry) {
    if (&receiver != &host || random_.percent(80)) return false;
    damage(entry);
    return true;
  };
  mend_after(lasts, [&originals] { originals.damage = nullptr; });
}

// The operator.

template <class Order>
void Nemesis::instruct(Order order) {
  Machine* leader = fleet_.leader();
  if (!leader) return;
  leader->node->process.loop.defer(
      [leader, order] { order(leader->controller()->controller(), [](const auto&) {}); });
}

// The order to undo it may be lost, which leaves the cluster a host short and must do no harm.
void Nemesis::drain(Machine& host, Duration lasts) {
  const auto set = [this, id = HostId{host.name}](bool draining) {
    instruct([=](auto& leader, auto done) { leader.drain(id, draining, done); });
  };
  set(true);
  mend_after(lasts, [set] { set(false); });
}

// A drain stands until it is undone. If the other hosts are too few for the placement rule, a guest
// that has lost a seat rightly waits for the operator.
void Nemesis::undo_drains_if_needed() {
  constexpr std::array<size_t, 4> kFewestHostsByGuests = {0, 3, 5, 6};
  const size_t drained = simulation_.world.etcd.list(cluster::keys::kDrains).items.size();
  const size_t guests = std::min<size_t>(simulation_.census.guests().size(), 3);
  if (drained == 0 || fleet_.plan().hosts - drained >= kFewestHostsByGuests[guests]) return;
  TERCET_PROBE("story: a drain that left too few hosts is undone again");
  for (const Machine* host : fleet_.with_role(Role::kHost))
    instruct([id = HostId{host->name}](auto& leader, auto done) { leader.drain(id, false, done); });
}

void Nemesis::move_guest(Machine&, Duration) {
  const cluster::GuestRecord* guest = some_guest();
  if (!guest) return;
  const std::vector<Machine*> gateways = fleet_.with_role(Role::kGateway);
  instruct([name = guest->spec.name, to = GatewayId{random_.pick(gateways)->name}](
               auto& leader, auto done) { leader.move(name, to, done); });
}

// The first guest stays, so that every run ends with a history to check.
void Nemesis::churn(Machine&, Duration) {
  const std::string name = fmt::format("tally{}", random_.between(2, 3));
  if (random_.percent(60)) return simulation_.deploy(name);
  instruct([name](auto& leader, auto done) { leader.stop(name, std::nullopt, done); });
}

void Nemesis::upgrade(Machine&, Duration) {
  if (const cluster::GuestRecord* guest = some_guest())
    simulation_.upgrade(guest->spec.id, random_);
}

void Nemesis::retire(Machine& gateway, Duration lasts) {
  if (!gateway.node) return;
  FakeLoop& loop = gateway.node->process.loop;
  loop.defer([this, &gateway, &loop, lasts] {
    gateway.gateway()->agent().leave([this, &gateway, &loop, lasts] {
      loop.defer([this, &gateway, lasts] { kill(gateway, healed_ ? 0ns : lasts); });
    });
  });
}

}  // namespace tercet::sim
