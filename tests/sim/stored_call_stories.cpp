#include "sim/stored_call_stories.h"

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "common/exchange/unsent_call.h"
#include "sim/questioner.h"

namespace tercet::sim {
namespace {

const Bytes& payer_module() {
  static const Bytes module = read_file(TERCET_TALLY_FOLDER "/simulated_payer.wasm").value();
  return module;
}

Simulation::Setup setup_for_payer(uint64_t seed) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.guests = 0;
  setup.fleet.has_real_callers = true;
  setup.fleet.gateway.reply_timeout = CallSettings::kUsualReplyTimeout;
  // So that snapshots hold calls in each of their states.
  if (seed % 2 == 0) setup.fleet.gateway.checkpoint_ages = {100ms, 0ms};
  return setup;
}

// The guest, its bank and its clients.
class PayerScene {
 public:
  PayerScene(Simulation& run, Duration fastest_answer) : run_(run), clients_(run) {
    run.fleet.on_call = [this, fastest_answer](
                            Machine& gateway, const GuestSpec&, uint64_t, const Call& call,
                            const std::function<void(const Response&)>& respond) {
      const uint64_t fate = run_.random.below(10);
      const Response result = fate == 0   ? unsent_call("refused")
                              : fate == 1 ? Response{402}
                                          : Response{200};
      if (fate != 0) verdicts_[Bytes(call.request.body)].push_back(result.status);
      gateway.node->process.loop.after(run_.random.spread(fastest_answer, 4s),
                                       [=] { respond(result); });
    };
    GuestSpec spec{.name = "shop",
                   .env = {"BANK=http://bank.example/", "VERSION=1"},
                   .timing = run.timing(),
                   .memory_mib = 8,
                   .allowed_calls = {"http://bank.example"}};
    spec.restart_on_crash = true;
    run.start({spec, payer_module()});
    run.await("the guest to serve", 30s, [&] { return run.healthy(guest()); });
  }

  GuestId guest() const { return clients_.id_of("shop"); }
  size_t charges() const { return verdicts_.size(); }
  const Questioner::Question& pay(Duration delay) {
    return *payments_.emplace_back(
        &clients_.ask(delay, {"shop", "/pay", std::to_string(payments_.size())}));
  }
  void crash(Duration delay) {
    clients_.ask(delay, {"shop", run_.random.percent(50) ? "/crash" : "/doomed", "doomed"});
  }

  // A third fail, after they have booked what was due.
  void upgrade() {
    Machine* leader = run_.fleet.leader();
    if (!leader) return;
    const GuestSpec spec = run_.spec_with_env(guest());
    if (cluster::is_env_encrypted(spec)) return;
    controller::UpgradeOrder order{to_hex(run_.random.bytes(4)), spec, {revision_of(spec)}};
    order.upgrade.force = run_.random.percent(20);
    if (run_.random.percent(33)) order.upgrade.to.env.emplace_back("BROKEN=1");
    // A custom section makes it another module.
    order.wasm = payer_module() + encode(uint8_t{0}, encode(order.id));
    run_.narration.say("upgrade {} is asked for", order.id);
    leader->node->process.loop.defer(
        [leader, order] { leader->controller()->controller().upgrade(order, [](const auto&) {}); });
  }

  uint64_t conclude(bool may_be_unknown) {
    clients_.await_answers();
    run_.await("the guest to be whole", 120s, [&] { return run_.healthy(guest()); });
    run_.pass(20s);
    std::vector<const Questioner::Question*> bookings;
    for (const Questioner::Question* payment : payments_)
      bookings.push_back(&clients_.ask(0ns, {"shop", "/get", "booked/" + payment->body}));
    clients_.await_answers();
    for (size_t each = 0; each < payments_.size(); ++each)
      check(*payments_[each], bookings[each]->reply, may_be_unknown);
    if (verdicts_.contains("doomed")) run_.narration.violation("a call that was undone has left");
    run_.audit();
    return run_.narration.fingerprint();
  }

 private:
  void check(const Questioner::Question& payment, ByteView booking, bool may_be_unknown) {
    const std::vector<uint16_t>& verdicts = verdicts_[payment.body];
    // A forced upgrade may take the program away amid a request, before or after its commit.
    if (payment.status == 502 && verdicts.empty() && booking.empty()) return;
    const bool is_true =
        (may_be_unknown && booking.starts_with("1 unknown 0")) ||
        booking.starts_with(verdicts.empty() ? "1 not-sent 0"
                                             : fmt::format("1 answered {}", verdicts.front()));
    const bool was_told =
        payment.status == 202 || payment.status == 502 || payment.reply == booking;
    if (verdicts.size() <= 1 && std::ranges::count(booking, '\n') == 1 && is_true && was_told)
      return;
    run_.narration.violation("payment {} was charged {} times, booked as {} and answered {} {}",
                             payment.body, verdicts.size(), booking, payment.status, payment.reply);
  }

  Simulation& run_;
  Questioner clients_;
  std::vector<const Questioner::Question*> payments_;
  std::map<Bytes, std::vector<uint16_t>> verdicts_;  // By payment.
};

}  // namespace

uint64_t stored_calls_among_faults(uint64_t seed, bool tracing) {
  Simulation run(seed, tracing, setup_for_payer(seed));
  Nemesis nemesis(run);
  PayerScene scene(run, 1ms);
  const bool strikes_nodes = seed % 4 != 0;
  for (uint64_t rounds = run.random.between(2, 5); rounds > 0; --rounds) {
    for (int each = 0; each < 15; ++each) scene.pay(run.random.between(0ns, 1s));
    for (uint64_t left = run.random.below(4); left > 0; --left)
      scene.crash(run.random.between(0ns, 3s));
    run.pass(run.random.between(0ms, 1s));
    scene.upgrade();
    run.pass(run.random.between(100ms, 1500ms));
    if (strikes_nodes) strike_any_guest(run, nemesis);
    run.pass(run.random.spread(10ms, 5s));
  }
  nemesis.heal();
  return scene.conclude(/*may_be_unknown=*/strikes_nodes);
}

uint64_t outputs_behind_a_stored_result(uint64_t seed, bool tracing) {
  Simulation::Setup setup = setup_for_payer(seed);
  setup.fleet.hosts = 3;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  PayerScene scene(run, 3s);
  const Questioner::Question& payment = scene.pay(0ns);
  run.pass(500ms);
  nemesis.kill(*seats_of(run, scene.guest()).front(), kForGood);
  // The result cannot be delivered, so the reply is the 202 that the guest's clock brings.
  run.await("a reply while a replica is down", 9s, [&] { return payment.status == 202; });
  nemesis.heal();
  return scene.conclude(/*may_be_unknown=*/false);
}

}  // namespace tercet::sim
