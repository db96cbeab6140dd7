#include "sim/hostile_host.h"

#include <map>
#include <set>

#include "cluster/records/keys.h"
#include "sim/intruder.h"
#include "sim/nemesis.h"
#include "sim/scenes.h"
#include "sim/schemer.h"

namespace tercet::sim {
namespace {

constexpr Duration kRound = 100ms;
constexpr Duration kGlance = 5ms;
// Less than a gateway waits, since hosts record only the entries that have inputs.
constexpr Duration kPlainLag = 50ms;

// The intruder's host holds one guest. The bystander is on three others, and on the same gateway.
struct Scene {
  Scene(uint64_t seed, bool tracing) : run(seed, tracing, setup(seed)) {
    run.deploy("held", {}, {{"h1"}, {"h2"}, {"h3"}});
    run.pass(kRound);
    run.deploy("bystander", {}, {{"h4"}, {"h5"}, {"h6"}});
    run.await("both guests", 5s, [&] {
      return run.census.guests().size() == 2 && run.healthy(held()) && run.healthy(bystander());
    });
    if (Simulation::guests_are_large || always_has_four_replicas(run.census.find(held())->spec)) {
      for (const GuestId guest : {held(), bystander()}) await_fourth_seat(run, guest);
    }
    warm_up(run);
  }

  static Simulation::Setup setup(uint64_t seed) {
    Simulation::Setup setup = draw_setup(seed);
    setup.guests = 0;
    setup.fleet.hosts = setup.fleet.labels = 9;
    setup.fleet.gateways = 1;
    return setup;
  }

  GuestId held() const { return run.census.guests().begin()->first; }
  GuestId bystander() const { return run.census.guests().rbegin()->first; }

  void check_the_host_is_as_certified() const {
    const auto record = cluster::parse_record<cluster::HostRecord>(
        *run.world.etcd.list(cluster::keys::kHosts + host.name).items.at(0).value);
    if (record->slots > Fleet::kSlots || record->machine != host.label) {
      run.narration.violation("the intruder's claims for its host are in etcd");
    }
  }

  void attack_for_a_round(Intruder& intruder) {
    send_burst(run, 3, kRound);
    intruder.attack(*run.census.find(bystander()));
    for (Duration passed = 0ns; passed < kRound; passed += kGlance) {
      run.pass(kGlance);
      look_for_slow_hosts();
    }
    check_the_host_is_as_certified();
  }

  // The gateway's word is not enough, since the intruder talks to the gateway. The host's own
  // records must show that it has been behind two others.
  void look_for_slow_hosts() {
    const GuestReport report = run.report_of(bystander()).value_or(GuestReport{});
    for (const ReplicaReport& replica : report.replicas) {
      const Index own = last_delivered[replica.host];
      const auto ahead = std::ranges::count_if(
          last_delivered, [&](const auto& other) { return other.second > own; });
      Duration& lag = behind_for[replica.host];
      lag = ahead >= 2 ? lag + kGlance : 0ns;
      if (replica.state == ReplicaState::kSlow && lag >= kPlainLag) slow_hosts.insert(replica.host);
    }
  }

  // Only a seat that was slow may have been replaced, or have a learner beside it.
  bool has_moved_without_cause(const Assignment& before) const {
    const Assignment& after = run.census.find(bystander())->assignment;
    if (slow_hosts.empty()) return after != before;
    Assignment but_for_members = after;
    but_for_members.version = before.version;
    but_for_members.seats = before.seats;
    but_for_members.learner = before.learner;
    return but_for_members != before ||
           (after.learner && !slow_hosts.contains(after.learner->replaces)) ||
           std::ranges::any_of(before.seats, [&](const Member& seat) {
             return !slow_hosts.contains(seat.host) && std::ranges::count(after.seats, seat) == 0;
           });
  }

  Simulation run;
  Machine& host = run.fleet.named("h1");
  // Of the bystander's. Its own load can slow them, and the intruder shares no processor with it.
  std::set<HostId> slow_hosts;
  std::map<HostId, Index> last_delivered;
  std::map<HostId, Duration> behind_for;
};

// What an operator does on finding an intruder out.
void evict(Simulation& run, Machine& host) {
  run.fleet.kill(host);
  host.disk.restore({});
  run.world.etcd.commit({{}, {{cluster::keys::kKept + host.name, std::nullopt}}});
  run.fleet.start(host);
}

// What befalls the controllers when a gateway dies that an honest seat lags behind.
enum class Control { kHears, kLosesItsLeader, kIsCutOff };

// One round. One honest seat may lag behind the last gateway, and the other take up to `silence` to
// answer the next.
void disturb_the_honest(Simulation& run, Nemesis& nemesis, const cluster::GuestRecord& record,
                        Duration silence, Control control) {
  const bool is_h2 = run.random.percent(50);
  Machine& one = run.fleet.named(is_h2 ? "h2" : "h3");
  Machine& other = run.fleet.named(is_h2 ? "h3" : "h2");
  Machine& gateway = run.fleet.named(record.assignment.gateway.value);
  send_burst(run, run.random.between(1, 12), kRound);
  const uint64_t how = run.random.below(8);
  if (how == 0) nemesis.pause(one, run.random.between(10ms, kRound));
  if (how == 1 || how == 2) nemesis.cut(gateway.name, one.name, kRound);
  for (const Machine* controller : run.fleet.with_role(Role::kController)) {
    if (how != 2 || control != Control::kIsCutOff) break;
    nemesis.cut(gateway.name, controller->name, 2 * kRound);
  }
  run.pass(kRound - 1ms);
  if (Machine* leader = run.fleet.leader();
      leader && how == 2 && control == Control::kLosesItsLeader) {
    nemesis.kill(*leader, silence / 2);
    // Or what it has sent would reach the laggard during the election.
    run.fleet.cut_power(gateway);
  }
  if (how == 2 || how == 3) {
    run.fleet.kill(gateway);
    run.fleet.start(gateway);
    nemesis.pause(other, run.random.between(1ms, silence));
    run.pass(silence);
  }
  run.pass(2ms);
}

uint64_t scheme(uint64_t seed, bool tracing, Duration silence, Control control = Control::kHears) {
  Simulation::Setup setup = draw_setup(seed);
  setup.guests = 0;
  // With no spare, the schemer keeps its seat whatever it does.
  setup.fleet.hosts = setup.fleet.labels = seed % 4 == 0 ? 5 : 3;
  setup.fleet.gateways = 2;
  if (control == Control::kLosesItsLeader) setup.fleet.controllers = 2;
  if (control == Control::kIsCutOff) {
    setup.fleet.archivers = 3;
    setup.spec.archive.value.holds_replies = true;
  }
  Simulation run(seed, tracing, setup);
  Machine& host = run.fleet.named("h1");
  run.deploy("held", {}, {{"h1"}, {"h2"}, {"h3"}});
  run.await("the deployment", 5s, [&] { return !run.census.guests().empty(); });
  const GuestId guest = run.census.guests().begin()->first;
  Nemesis nemesis(run);
  run.on_event = [&](Machine&, GuestId, const trace::Event& event) {
    const auto* diverged = std::get_if<trace::Diverged>(&event);
    if (diverged && diverged->host.value != host.name) {
      run.narration.violation("{} is blamed for the schemer's lies", diverged->host);
    }
  };
  {
    Schemer schemer(run, host, guest);
    for (uint64_t rounds = run.random.between(10, 60); rounds > 0; --rounds) {
      disturb_the_honest(run, nemesis, *run.census.find(guest), silence, control);
    }
    nemesis.heal();
    evict(run, host);
  }
  run.demand_progress();
  return run.narration.fingerprint();
}

uint64_t draw_percent(Random& random) { return std::array{1, 5, 30, 100}[random.below(4)]; }

}  // namespace

uint64_t hostile_host(uint64_t seed, bool tracing) {
  Scene scene(seed, tracing);
  Simulation& run = scene.run;
  const Epoch epoch = run.census.find(scene.held())->assignment.epoch;
  const Assignment before = run.census.find(scene.bystander())->assignment;
  run.on_event = [&](Machine& machine, GuestId guest, const trace::Event& event) {
    const auto* delivered = std::get_if<trace::Delivered>(&event);
    if (delivered && guest == scene.bystander()) {
      scene.last_delivered[{machine.name}] = delivered->batch.index;
    }
    const auto* diverged = std::get_if<trace::Diverged>(&event);
    if (diverged && diverged->host.value != scene.host.name) {
      run.narration.violation("{} is blamed for the intruder's lies", diverged->host);
    }
  };
  {
    Intruder intruder(run, scene.host, draw_percent(run.random));
    for (uint64_t rounds = run.random.between(5, 60); rounds > 0; --rounds) {
      scene.attack_for_a_round(intruder);
    }
    if (scene.has_moved_without_cause(before)) {
      run.narration.violation("the intruder has moved a guest that it does not hold");
    }
    if (run.census.find(scene.held())->assignment.epoch != epoch) {
      run.narration.violation("the intruder has taken a guest from its gateway");
    }
    evict(run, scene.host);
  }
  run.demand_progress();
  return run.narration.fingerprint();
}

uint64_t scheming_host(uint64_t seed, bool tracing) { return scheme(seed, tracing, 2 * kRound); }

uint64_t scheming_host_and_a_silent_one(uint64_t seed, bool tracing) {
  return scheme(seed, tracing, 2s);
}

uint64_t scheming_host_and_an_unheard_gateway(uint64_t seed, bool tracing) {
  return scheme(seed, tracing, 2s, Control::kIsCutOff);
}

uint64_t scheming_host_and_a_lost_leader(uint64_t seed, bool tracing) {
  return scheme(seed, tracing, 4s, Control::kLosesItsLeader);
}

uint64_t hostile_host_in_recovery(uint64_t seed, bool tracing) {
  Scene scene(seed, tracing);
  Simulation& run = scene.run;
  Machine& gateway = run.fleet.named("g1");
  {
    Intruder intruder(run, scene.host, 100);
    for (uint64_t rounds = run.random.between(5, 30); rounds > 0; --rounds) {
      if (run.random.percent(30)) {
        run.fleet.kill(gateway);
        run.fleet.start(gateway);
      }
      scene.attack_for_a_round(intruder);
    }
    run.await("a gateway to adopt the log in spite of the intruder", 5s, [&] {
      const std::optional<GuestReport> report = run.report_of(scene.held());
      return report && report->state != GuestState::kRecovering;
    });
    evict(run, scene.host);
  }
  run.demand_progress();
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
