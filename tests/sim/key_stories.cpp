#include "sim/key_stories.h"

#include <array>
#include <cstdio>

#include "common/base/files.h"
#include "sim/simulation.h"
#include "tools/lab/key/attack.h"

namespace tercet::sim {
namespace {

// To leave the simulator little to run, the guests only miss the cache, which is charged the most,
// and their clocks and their hosts are all slower than real ones by this factor.
constexpr int kScale = 5;
// Before that, it is 667 mips, as for slow code on a good machine.
constexpr Duration kCostOfAPiece = kScale * 30us;
// A host with this much has room for every guest but the receiver.
constexpr uint32_t kTightMemoryMib = 2048;
constexpr uint32_t kReceiversMemoryMib = 1024;

// The seed draws the length of the path, from that of one machine to that of separate ones.
Simulation::Setup draw_quiet_setup(uint64_t seed) {
  Random random(~seed);
  Simulation::Setup setup;
  setup.guests = 0;
  setup.fleet.hosts = setup.fleet.labels = 9;
  if (seed % 4 >= 2) setup.fleet.spare_memory_mib = kTightMemoryMib;
  setup.fleet.pace = {.log = random.between(300us, 2ms),
                      .guest = 20us,
                      .guest_piece = kCostOfAPiece,
                      .guest_threads = 1};
  setup.latency = {random.between(50us, 1000us), random.between(50us, 500us)};
  return setup;
}

class SimulatedRig final : public key::Rig {
 public:
  explicit SimulatedRig(Simulation& run) : run_(run) {}

  RealTime now() override { return RealTime(run_.world.scheduler.now()); }
  Result<> wait_until(RealTime time) override {
    run_.world.scheduler.run_for(std::max(0ns, time - now()));
    return {};
  }

  Result<> deploy(const key::SpyDeployment& asked) override {
    static const Bytes spy = read_file(TERCET_SPY).value();
    stop(asked.role);
    const bool sends =
        asked.role == key::SpyRole::kSender || asked.role == key::SpyRole::kSecondSender;
    controller::Deployment deployment{.wasm = spy, .gateway = GatewayId{sends ? "g2" : "g1"}};
    for (const std::string& host : asked.hosts) deployment.on.push_back(HostId{host});
    GuestSpec& spec = deployment.spec;
    spec.name = fmt::format("spy{}", ++deployments_);
    spec.tenant = asked.tenant;
    spec.env = {"CYCLE_MIB=1"};
    spec.mips = (asked.mips + kScale - 1) / kScale;
    spec.memory_mib = asked.role == key::SpyRole::kReceiver ? kReceiversMemoryMib : 4;
    spec.key_limit = 1000;
    if (sends) spec.timing.release = ReleaseRule::kAtOnce;
    if (asked.role == key::SpyRole::kGauge) spec.timing.rule = TimingRule::kNone;
    TERCET_TRY(order([&](auto& leader, auto done) { leader.deploy(deployment, done); }));
    for (const auto& [guest, record] : run_.census.guests()) {
      if (record.spec.name == spec.name) guest_in(asked.role) = guest;
    }
    return {};
  }

  void stop(key::SpyRole role) override {
    const std::optional<GuestId> guest = std::exchange(guest_in(role), std::nullopt);
    if (!guest) return;
    const std::string name = run_.census.find(*guest)->spec.name;
    if (!order([&](auto& leader, auto done) { leader.stop(name, std::nullopt, done); })) {
      run_.narration.violation("{} cannot be stopped", name);
    }
  }

  void ask(key::SpyRole role, const std::string& path, OnReply on_reply) override {
    const GuestId guest = guest_in(role).value();
    GatewayNode& node =
        *run_.fleet.named(run_.census.find(guest)->assignment.gateway.value).gateway();
    FakeLoop& loop = node.process.loop;
    const auto hear = [this, &loop, on_reply](const gateway::Answer& answer) {
      long long taken = 0;
      long long spent = 0;
      if (std::sscanf(std::string(answer.reply.response.body).c_str(),
                      R"({"now_ns":%lld,"spent_ns":%lld)", &taken, &spent) != 2) {
        return on_reply(std::nullopt);
      }
      loop.after(std::max(0ns, answer.leave_at.value_or(loop.now()) - loop.now()), [=, this] {
        on_reply(key::TimedReply{now(), Duration(taken), Duration(spent)});
      });
    };
    loop.defer([=, &node] {
      node.gateway().submit(guest, {"", {"GET", path, "", ""}}, gateway::Await::kReply, hear);
    });
  }

  Standing look_at_receiver() override {
    const GuestId guest = guest_in(key::SpyRole::kReceiver).value();
    Standing standing{.slips = run_.report_of(guest).value_or(GuestReport{}).slips};
    for (const Member& seat : run_.census.find(guest)->assignment.seats) {
      standing.seats.push_back(seat.host.value);
    }
    return standing;
  }

 private:
  std::optional<GuestId>& guest_in(key::SpyRole role) { return guests_[static_cast<size_t>(role)]; }

  // Gives the leader an order, and waits for its answer.
  template <class Give>
  Result<> order(Give give) {
    Machine& leader = *run_.fleet.leader();
    std::optional<Result<>> answer;
    leader.node->process.loop.defer([&] {
      give(leader.controller()->controller(), [&](const auto& outcome) {
        answer = outcome ? Result<>() : Result<>(fail("{}", outcome.error().message));
      });
    });
    if (!run_.world.scheduler.run_until([&] { return answer.has_value(); }, 10min)) {
      run_.narration.violation("the leader does not answer");
    }
    return *answer;
  }

  Simulation& run_;
  std::array<std::optional<GuestId>, key::kRoles> guests_;
  int deployments_ = 0;
};

key::AttackResult attack(Simulation& run, uint64_t seed, size_t shared_hosts, Duration length) {
  run.fleet.stop_recording();
  FakeLoop::Pace& slow = run.fleet.named("h3").node->process.loop.pace;
  if (seed % 2 == 1) {
    slow.cpu_percent = 50;
  } else {
    slow.guest =
        1ms;  // Each slice waits for one of some busy guest's, and no stopwatch shows that.
  }
  SimulatedRig rig(run);
  const Result<key::AttackResult> outcome = key::attack(
      rig,
      {.seats = {"h1", "h2", "h3"},
       .others = {"h4", "h5", "h6", "h7"},
       .shared_hosts = shared_hosts,
       .work = key::Computation::kCacheMisses,
       .length = length,
       .enough_bits = 256,
       .seed = seed,
       .on_progress = [&](const std::string& line) { run.narration.say("ATTACK: {}", line); }});
  if (!outcome) run.narration.violation("the attack failed: {}", outcome.error().message);
  fmt::print("seed {}:\n{}", seed, key::describe(*outcome));
  return *outcome;
}

uint64_t expect_no_key(uint64_t seed, bool tracing, Duration length) {
  Simulation run(seed, tracing, draw_quiet_setup(seed));
  if (const auto seconds = attack(run, seed, 1, length).seconds_to_128_bits) {
    run.narration.violation("128 bits of a key came through one host in {:.0f} s", *seconds);
  }
  return run.narration.fingerprint();
}

}  // namespace

uint64_t key_through_one_host(uint64_t seed, bool tracing) {
  return expect_no_key(seed, tracing, 1h);
}

uint64_t key_through_one_host_briefly(uint64_t seed, bool tracing) {
  return expect_no_key(seed, tracing, 6min);
}

uint64_t key_through_two_hosts(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, draw_quiet_setup(seed));
  if (!attack(run, seed, 2, 1h).seconds_to_256_bits) {
    run.narration.violation("the attack is too weak to get a key even through two hosts");
  }
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
