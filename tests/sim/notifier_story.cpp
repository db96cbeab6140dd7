#include "sim/notifier_story.h"

#include <set>

#include "cluster/records/env_encryption.h"
#include "common/base/codec.h"
#include "common/base/files.h"
#include "sim/questioner.h"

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
  order.upgrade.to.calls.value.overlap = true;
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

}  // namespace

uint64_t notifier_among_faults(uint64_t seed, bool tracing) {
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.guests = 0;
  setup.fleet.has_real_callers = true;
  // So that snapshots hold open webhooks, and two programs.
  if (seed % 2 == 0) setup.fleet.gateway.checkpoint_ages = {100ms, 0ms};
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  WebhookReceiver receiver(run);
  Questioner clients(run);
  run.start({{.name = "shop",
              .env = {"HOOKS=http://merchant.example/hook", "VERSION=1"},
              .timing = run.timing(),
              .memory_mib = 8,
              .allowed_calls = {"http://merchant.example"}},
             notifier_module()});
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
