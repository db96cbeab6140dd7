#include "sim/dawdler_story.h"

#include "protocol/core/frame.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

using namespace protocol;

// It answers a later epoch's fence late, may claim the longest log and give none of it, and then
// says for ever that it is hard at work.
class Dawdler {
 public:
  Dawdler(Simulation& run, Machine& host, Epoch epoch)
      : run_(run),
        epoch_(epoch),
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
      if (said.session.epoch <= epoch_ || passes(said))
        writer.add(said.guest, said.session, said.message);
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
  const Epoch epoch_;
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

// Its heartbeats go on for a while, so it is missed half a second later than a silent one.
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
    const Dawdler dawdler(run, *seats_of(run, guest).front(), before.epoch);
    fault(run, nemesis, run.fleet.named(before.gateway.value));
    run.send_traffic(2s);
    run.await("the next gateway to serve in spite of a dawdler", 2s, [&] {
      return run.census.find(guest)->assignment.gateway != before.gateway && run.healthy(guest);
    });
  }
  nemesis.heal();
  run.demand_progress();
  return run.narration.fingerprint();
}

}  // namespace

uint64_t dawdling_host(uint64_t seed, bool tracing) { return dawdle(seed, tracing, lose); }

uint64_t dawdling_host_and_a_deaf_gateway(uint64_t seed, bool tracing) {
  return dawdle(seed, tracing, deafen);
}

}  // namespace tercet::sim
