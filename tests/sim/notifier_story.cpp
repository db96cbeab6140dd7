#include "sim/notifier_story.h"

#include <set>

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "common/base/hash.h"
#include "guest/replica/state_export.h"
#include "sim/questioner.h"
#include "sim/restores_story.h"

namespace tercet::sim {
namespace {

const Bytes& notifier_module() {
  static const Bytes module = read_file(TERCET_TALLY_FOLDER "/simulated_notifier.wasm").value();
  return module;
}

// Takes webhooks, of which it fails a third, and charges, which may be slow.
struct WebhookReceiver {
  explicit WebhookReceiver(Simulation& run) {
    run.fleet.on_call = [this, &run](Machine& gateway, const GuestSpec&, uint64_t, const Call& call,
                                     std::function<void(const Response&)> respond) {
      const bool is_webhook = call.request.target.ends_with("/hook");
      const uint16_t status = is_webhook && is_flaky && run.random.percent(33) ? 400 : 200;
      if (is_webhook) {
        const ByteView headers = call.request.headers;
        keys[Bytes(call.request.body)].emplace(
            headers.substr(headers.find("Idempotency-Key: "), 53));
        if (status == 200) delivered.emplace(call.request.body);
      }
      gateway.node->process.loop.after(run.random.spread(1ms, is_webhook ? 200ms : 4s), [=] {
        respond({status, "", ""});
      });
    };
  }

  bool is_flaky = true;
  std::map<Bytes, std::set<Bytes>> keys;  // By body.
  std::set<Bytes> delivered;
};

void upgrade_notifier(Simulation& run, GuestId guest) {
  Machine* leader = run.fleet.leader();
  if (!leader) return;
  const GuestSpec spec = run.spec_with_env(guest);
  if (cluster::is_env_encrypted(spec)) return;
  controller::UpgradeOrder order{to_hex(run.random.bytes(4)), spec, {revision_of(spec)}};
  order.upgrade.to.restart_on_crash = true;
  if (run.random.percent(30)) {
    order.upgrade.terms.value.keeps_running = true;
    order.upgrade.to.secrets.value = {{GuestSecret::Kind::kForProgram, "signing", order.id}};
  } else {
    // A custom section makes it another module.
    order.wasm = notifier_module() + encode(uint8_t{0}, encode(order.id));
  }
  run.narration.say("upgrade {} is asked for", order.id);
  leader->node->process.loop.defer(
      [leader, order] { leader->controller()->controller().upgrade(order, [](const auto&) {}); });
}

controller::Deployment notifier_deployment(const Simulation& run) {
  return {{.name = "shop",
           .env = {"HOOKS=http://merchant.example/hook", "VERSION=1"},
           .timing = run.timing(),
           .memory_mib = 8,
           .allowed_calls = {"http://merchant.example"}},
          notifier_module()};
}

// Timers are set, and fall due before, amid and after restores of every kind.
class TimersAcrossRestores {
 public:
  TimersAcrossRestores(uint64_t seed, bool tracing) : run_(seed, tracing, draw_setup(seed)) {
    run_.fleet.stop_recording();
    run_.fleet.on_call = [this](Machine& gateway, const GuestSpec&, uint64_t, const Call& call,
                                const std::function<void(const Response&)>& respond) {
      const Bytes name(call.request.body.substr(0, call.request.body.find(' ')));
      const Duration early = due_.at(name) - run_.world.scheduler.now();
      // A start rounds the guest's clock to a tick, and anchors run up to another ahead of it.
      if (early >= 2 * run_.timing().tick)
        run_.narration.violation("timer {} fires {} us early", name, early / 1us);
      fired_.insert(name);
      gateway.node->process.loop.after(1ms, [respond] { respond({200, "", ""}); });
    };
  }

  uint64_t play() {
    insist([this](auto& leader) { leader.deploy(notifier_deployment(run_), [](const auto&) {}); },
           GuestId{});
    for (uint64_t rounds = run_.random.between(2, 4); rounds > 0; --rounds) {
      for (int each = 0; each < 12; ++each) set_timer();
      clients_.await_answers();
      run_.pass(run_.random.spread(10ms, 3s));
      restore();
    }
    run_.await("every timer", 120s, [&] { return fired_.size() == due_.size(); });
    return run_.narration.fingerprint();
  }

 private:
  using Command = std::function<void(controller::Controller&)>;

  static Simulation::Setup draw_setup(uint64_t seed) {
    Simulation::Setup setup = draw_setup_of_one_guest(seed);
    setup.guests = 0;
    setup.fleet.hosts = setup.fleet.labels = 5;
    setup.fleet.archivers = 3;
    return setup;
  }

  GuestId guest() const { return clients_.id_of("shop"); }

  void set_timer() {
    const std::string name = std::to_string(due_.size());
    const Duration delay = 1ms * run_.random.below(15'000);
    due_[name] = run_.world.scheduler.now() + delay;
    clients_.ask(0ns, {"shop", "/set", fmt::format("{} {}", name, delay / 1ms)});
  }

  void tell_leader(const Command& command) {
    if (const Machine* leader = run_.fleet.leader())
      leader->node->process.loop.defer([=] { command(leader->controller()->controller()); });
  }

  // Until another guest than `former` serves. A slow start once left a guest's calendar behind.
  void insist(const Command& command, GuestId former) {
    const auto is_listed = [&] { return guest() != former && guest() != GuestId{}; };
    for (int tries = 0; !is_listed(); ++tries) {
      if (tries == 200) run_.narration.violation("no guest takes the name");
      tell_leader(command);
      run_.world.scheduler.run_until(is_listed, 500ms);
    }
    const Duration lasts = run_.random.between(0s, 4s);
    if (run_.random.percent(70)) {
      const Role role = run_.random.percent(50) ? Role::kGateway : Role::kHost;
      for (Machine* machine : run_.fleet.with_role(role)) nemesis_.pause(*machine, lasts);
    }
    if (run_.random.percent(30)) strike_any_guest(run_, nemesis_);
    run_.pass(lasts);
    nemesis_.heal();
    run_.await("the guest to serve", 60s, [&] { return run_.healthy(guest()); });
  }

  void stop(const controller::StopTerms& terms = {}) {
    for (int tries = 0; guest() != GuestId{}; ++tries) {
      if (tries == 200) run_.narration.violation("the guest is never stopped");
      tell_leader([terms](auto& leader) {
        leader.stop(
            "shop", {}, [](const auto&) {}, {}, terms);
      });
      run_.pass(300ms);
    }
    run_.pass(run_.random.spread(1ms, 5s));
  }

  void restore() {
    const GuestId former = guest();
    if (run_.random.percent(30)) return restore_from_a_file(former);
    if (run_.random.percent(50)) stop();
    insist(
        [this, former](auto& leader) {
          if (guest() == former || guest() == GuestId{})
            leader.restore_from_archive({.name = "shop", .replace = true}, [](const auto&) {});
        },
        former);
  }

  // As a move, which has no review, so that each timer shows when it fires.
  void restore_from_a_file(GuestId former) {
    const Backup file = back_up(run_, former);
    stop({.final_state = to_hex(sha256(*file.state))});
    controller::Deployment move = notifier_deployment(run_);
    move.origin = file.state;
    move.spec.inherited_key_seed = {to_hex(replica::key_seed_of_export(*file.state))};
    move.spec.archive.value.restored_as = RestoredAs::kMove;
    insist([move](auto& leader) { leader.deploy(move, [](const auto&) {}); }, former);
  }

  Simulation run_;
  Nemesis nemesis_{run_};
  Questioner clients_{run_};
  std::map<Bytes, Instant> due_;
  std::set<Bytes> fired_;
};

}  // namespace

uint64_t timers_across_restores(uint64_t seed, bool tracing) {
  return TimersAcrossRestores(seed, tracing).play();
}

uint64_t notifier_among_faults(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.guests = 0;
  setup.fleet.has_real_callers = true;
  // So that snapshots hold open webhooks.
  if (seed % 2 == 0) setup.fleet.gateway.checkpoint_ages = {100ms, 0ms};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  WebhookReceiver receiver(run);
  Questioner clients(run);
  run.start(notifier_deployment(run));
  const auto is_healthy = [&] { return run.healthy(clients.id_of("shop")); };
  run.await("the guest to serve", 30s, is_healthy);

  std::vector<const Questioner::Question*> charges;
  for (uint64_t rounds = run.random.between(2, 5); rounds > 0; --rounds) {
    for (int each = 0; each < 15; ++each) {
      clients.ask(run.random.between(0ns, 1s),
                  {"shop", "/set", fmt::format("{} {}", charges.size(), run.random.below(3000))});
      charges.push_back(&clients.ask(run.random.between(0ns, 1s),
                                     {"shop", "/charge", "http://merchant.example/charge"}));
    }
    upgrade_notifier(run, clients.id_of("shop"));
    run.pass(run.random.between(100ms, 1500ms));
    strike_any_guest(run, nemesis);
    run.pass(run.random.spread(10ms, 5s));
  }
  nemesis.heal();
  receiver.is_flaky = false;
  clients.await_answers();
  run.await("every webhook", 120s, [&] { return receiver.delivered.size() == charges.size(); });
  run.await("the guest to be whole", 120s, is_healthy);

  std::set<Bytes> receipts;
  std::vector<const Questioner::Question*> firings;
  for (const Questioner::Question* charge : charges) {
    if (charge->status != 200 || !receipts.insert(charge->reply).second)
      run.narration.violation("a charge got {}: {}", charge->status, charge->reply);
    firings.push_back(&clients.ask(0ns, {"shop", "/get", std::to_string(firings.size())}));
  }
  clients.await_answers();
  for (const Questioner::Question* count : firings) {
    const size_t keys = receiver.keys[count->body + " fired"].size();
    if (count->reply != "1" || keys != 1)
      run.narration.violation("timer {} fired {} times, with {} keys", count->body, count->reply,
                              keys);
  }
  run.audit();
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
