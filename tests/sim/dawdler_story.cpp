#include "sim/dawdler_story.h"

#include "controller/policy/standby_policy.h"
#include "protocol/core/frame.h"
#include "sim/scenes.h"
#include "sim/slow_guests.h"

namespace tercet::sim {
namespace {

using namespace protocol;

// While `lies` holds for a session, it answers the fence late, may claim the longest log and give
// none of it, and then says for ever that it is hard at work.
class Dawdler {
 public:
  Dawdler(Simulation& run, Machine& host, std::function<bool(Session)> lies)
      : run_(run),
        lies_(std::move(lies)),
        delay_(run.random.percent(25) ? 0ns : run.random.between(0ms, 1s)),
        boasts_(run.random.percent(70)),
        tamper_before_(run.world.fabric.tamper) {
    run.narration.say("FAULT: {} is broken into", host.name);
    run.distrust(host);
    run.world.fabric.tamper = [this, name = host.name](const std::string& from,
                                                       const std::string& to, Bytes& message) {
      tamper_before_(from, to, message);
      if (from == name && run_.fleet.named(to).role == Role::kGateway) message = rewrite(message);
    };
  }
  ~Dawdler() { run_.world.fabric.tamper = tamper_before_; }

 private:
  using Said = Addressed<ToSequencer>;

  Bytes rewrite(const Bytes& frame) {
    const auto opened = open_frame(SharedBytes(Bytes(frame)));
    FrameWriter writer;
    const auto take = [&](Said said) {
      if (!lies_(said.session) || passes(said)) writer.add(said.guest, said.session, said.message);
    };
    if (!opened || !read_messages<ToSequencer>(opened->second, take)) return frame;
    if (status_ && run_.world.scheduler.now() >= answers_at_) {
      writer.add(status_->guest, status_->session, status_->message);
      status_.reset();
    }
    return writer.finish(opened->first);
  }

  bool passes(Said& said) {
    if (auto* status = std::get_if<LogStatus>(&said.message)) {
      status->last += boasts_ ? 1000 : 0;
      answers_at_ = answers_at_.value_or(run_.world.scheduler.now() + delay_);
      status_ = said;
    }
    auto* work = std::get_if<Work>(&said.message);
    if (work) *work = work_ = {work_.bytes_fetched + (20 << 20), work_.cpu_time + 100ms};
    return work != nullptr;
  }

  Simulation& run_;
  const std::function<bool(Session)> lies_;
  const Duration delay_;
  const bool boasts_;
  const decltype(Fabric::tamper) tamper_before_;
  std::optional<Instant> answers_at_;
  std::optional<Said> status_;  // That it has yet to send.
  Work work_;
};

void lose(Simulation& run, Nemesis& nemesis, Machine& gateway) {
  const uint64_t how = run.random.below(3);
  if (how == 0) nemesis.kill(gateway, kForGood);
  if (how == 1) nemesis.cut_power(gateway, kForGood);
  if (how == 2) nemesis.pause(gateway, 3s);
}

// Its heartbeats go on for half a second.
void deafen(Simulation& run, Nemesis& nemesis, Machine& gateway) {
  for (const Machine& other : run.fleet.machines()) nemesis.cut(other.name, gateway.name, kForGood);
}

uint64_t dawdle(uint64_t seed, bool tracing, void (*fault)(Simulation&, Nemesis&, Machine&)) {
  Simulation run(seed, tracing, draw_setup_of_one_guest(seed));
  Nemesis nemesis(run);
  warm_up(run);
  const GuestId guest = run.census.guests().begin()->first;
  const Assignment before = run.census.find(guest)->assignment;
  {
    Machine& dawdling = *seats_of(run, guest).front();
    const Dawdler dawdler(run, dawdling,
                          [&](Session session) { return session.epoch > before.epoch; });
    fault(run, nemesis, run.fleet.named(before.gateway.value));
    run.send_traffic(2s);
    run.await("the next gateway to serve in spite of a dawdler", 2s, [&] {
      const std::optional<GuestReport> report = run.report_of(guest);
      const bool does_without_it =
          before.has_four_seats() && report && report->state == GuestState::kServing &&
          std::ranges::count(report->replicas, ReplicaState::kVoting, &ReplicaReport::state) ==
              kSeats &&
          !report->is_restoring &&
          std::ranges::all_of(report->replicas, [&](const ReplicaReport& seat) {
            return seat.state == ReplicaState::kVoting || seat.host.value == dawdling.name;
          });
      return run.census.find(guest)->assignment.gateway != before.gateway &&
             (run.healthy(guest) || does_without_it);
    });
    // One of four seats holds nobody up, so it has 15 s to catch up.
    run.await("the dawdler to lose its seat", 16s, [&] { return run.healthy(guest); });
  }
  nemesis.heal();
  run.demand_progress();
  return run.narration.fingerprint();
}

// Its program is so large that the gateway bears with a learner for over 3 s.
Simulation::Setup draw_setup_with_spare_hosts(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.fleet.hosts = setup.fleet.labels = 7;
  setup.spec.program_size = controller::kSmallestProgramWithStandby - 1;
  setup.needs_three_seats = true;
  return setup;
}

class LostSeat {
 public:
  LostSeat(uint64_t seed, bool tracing, const Simulation::Setup& setup)
      : run(seed, tracing, setup), guest(run.census.guests().begin()->first) {}

  const Assignment& assignment() const { return run.census.find(guest)->assignment; }
  void strike() {
    warm_up(run);
    nemesis_.kill(*seats_of(run, guest).front(), kForGood);
    struck_at_ = run.world.scheduler.now();
    run.send_traffic(2s);
  }
  // Before it has said anything to the gateway as that.
  Machine& await_host_of(std::optional<Learner> Assignment::*role) {
    const auto is_named = [&] { return (assignment().*role).has_value(); };
    if (!run.world.scheduler.run_until(is_named, 2s)) run.narration.violation("no new replica");
    return run.fleet.named((assignment().*role)->member.host.value);
  }
  // The host lies whenever it is the learner. An `honest` one must be kept until the seat is taken.
  uint64_t outlast(Machine& host, Duration longest, std::optional<Learner> honest = {}) {
    {
      const Dawdler dawdler(run, host, [&](Session) {
        return assignment().learner && assignment().learner->member.host.value == host.name;
      });
      run.await("a new seat in spite of a dawdler",
                struck_at_ + longest - run.world.scheduler.now(), [&] {
                  if (!assignment().learner) honest.reset();
                  if (honest && !is_kept(*honest))
                    run.narration.violation("an honest learner was given up");
                  return !assignment().learner && run.healthy(guest);
                });
    }
    nemesis_.heal();
    run.demand_progress();
    return run.narration.fingerprint();
  }

  // The host lies from now on, so it is still the standby when a second seat is lost.
  uint64_t outlast_with_another_loss(Machine& host, Duration longest) {
    {
      const Dawdler dawdler(run, host, [](Session) { return true; });
      strike();
      await_host_of(&Assignment::learner);
    }
    return outlast(host, longest);
  }

  Simulation run;
  const GuestId guest;

 private:
  bool is_kept(const Learner& one) const {
    const auto is_it = [&](const auto& each) { return each && each->named_in == one.named_in; };
    return is_it(assignment().learner) || is_it(assignment().reserve);
  }

  Nemesis nemesis_{run};
  Instant struck_at_;
};

}  // namespace

uint64_t dawdling_learner(uint64_t seed, bool tracing) {
  LostSeat scene(seed, tracing, draw_setup_with_spare_hosts(seed));
  scene.strike();
  return scene.outlast(scene.await_host_of(&Assignment::learner), 2s);
}

uint64_t dawdling_standby(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_with_spare_hosts(seed);
  setup.spec.memory_mib = 2 * GuestSpec().memory_mib;
  LostSeat scene(seed, tracing, setup);
  await_fourth_seat(scene.run, scene.guest);
  scene.strike();
  return scene.outlast_with_another_loss(scene.await_host_of(&Assignment::standby), 2s);
}

// The learner takes 2 s, and other hosts next to nothing.
uint64_t dawdling_racer(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_with_spare_hosts(seed);
  make_guests_slow(setup, /*to_load=*/2s, 1ms);
  LostSeat scene(seed, tracing, setup);
  for (Machine& machine : scene.run.fleet.machines()) {
    machine.node->process.loop.pace.cpu_costs.clear();
  }
  scene.strike();
  scene.await_host_of(&Assignment::learner).node->process.loop.pace = setup.fleet.pace;
  const std::optional<Learner> honest = scene.assignment().learner;
  return scene.outlast(scene.await_host_of(&Assignment::reserve), 2800ms, honest);
}

uint64_t dawdling_host(uint64_t seed, bool tracing) { return dawdle(seed, tracing, lose); }

uint64_t dawdling_host_and_a_deaf_gateway(uint64_t seed, bool tracing) {
  return dawdle(seed, tracing, deafen);
}

}  // namespace tercet::sim
