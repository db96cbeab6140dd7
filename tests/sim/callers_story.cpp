#include "sim/callers_story.h"

#include <cstring>
#include <deque>

#include "common/model/caller_identity.h"
#include "sim/cold_stories.h"
#include "sim/scenes.h"

namespace tercet::sim {
namespace {

struct KeyedPayment {
  TallyOrder order{};
  bool was_promised = false;  // By a 202 or a 200.
  uint16_t status = 0;        // Of its last reply.
  Bytes reply;
};

// As Front does. With no `checked` token the request shows `headers` to the guest.
void send_payment(Simulation& run, GuestId guest, KeyedPayment& payment, gateway::Await await,
                  const std::string& checked, const std::string& headers = "") {
  const cluster::GuestRecord& record = *run.census.find(guest);
  GatewayNode* node = run.fleet.named(record.assignment.gateway.value).gateway();
  if (node == nullptr) return;
  node->process.loop.defer([=, &payment, spec = record.spec] {
    const std::string key =
        payment.order.action == kTallyHistory ? "" : std::to_string(payment.order.token);
    const ByteView body(reinterpret_cast<const char*>(&payment.order), sizeof payment.order);
    ClientInput input{key, {"POST", "/", headers, body}};
    Bytes storage;
    if (!key.empty())
      input.caller =
          identify_caller(spec, headers, checked.empty() ? "" : sha256(checked), storage);
    node->gateway().submit(guest, input, await, [&payment](const gateway::Answer& answer) {
      if (answer.verdict == gateway::Verdict::kReplied) {
        payment.status = answer.reply.response.status;
        payment.reply = answer.reply.response.body;
      }
      payment.was_promised |= answer.verdict == gateway::Verdict::kSaved || payment.status == 200;
    });
  });
}

uint16_t insist_on_payment(Simulation& run, GuestId guest, KeyedPayment& payment,
                           const std::string& checked, const std::string& headers = "") {
  payment.status = 0;
  for (int tries = 0; payment.status == 0; ++tries) {
    if (tries == 1000) run.narration.violation("payment {} is never answered", payment.order.token);
    send_payment(run, guest, payment, gateway::Await::kReply, checked, headers);
    run.pass(100ms);
  }
  return payment.status;
}

void replace_callers_token(Simulation& run, const std::string& guest, const std::string& token) {
  const auto is_done = std::make_shared<bool>();
  for (int tries = 0; !*is_done; ++tries) {
    if (tries == 3000) run.narration.violation("the token {} is never taken", token);
    if (Machine* leader = run.fleet.leader()) {
      leader->node->process.loop.defer([=] {
        leader->controller()->controller().set_caller_token(
            guest, {.hash = to_hex(sha256(token)), .text = token},
            [=](const auto& outcome) { *is_done |= outcome.has_value(); }, {});
      });
    }
    run.pass(run.random.spread(10ms, 100ms));
  }
}

std::vector<TallyEntry> read_tally(Simulation& run, GuestId guest, KeyedPayment& history) {
  insist_on_payment(run, guest, history, "");
  std::vector<TallyEntry> entries(history.reply.size() / sizeof(TallyEntry));
  std::memcpy(entries.data(), history.reply.data(), entries.size() * sizeof(TallyEntry));
  return entries;
}

}  // namespace

uint64_t tokens_and_full_keys(uint64_t seed, bool tracing) {
  constexpr uint64_t kTokens = 40, kPayments = 200;
  std::deque<KeyedPayment> payments;  // Gateways may hold them until the run has ended.
  KeyedPayment history{{.action = kTallyHistory}};
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.spec.key_limit = kTokens;
  setup.spec.key_history = 1 + seed % 40;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const std::string name = run.census.find(guest)->spec.name;
  const auto strike_now_and_then = [&](int percent) {
    if (!run.random.percent(percent)) return;
    Machine* leader = run.random.percent(20) ? run.fleet.leader() : nullptr;
    Machine& other = run.random.percent(60) ? nemesis.some_gateway() : nemesis.some_seat();
    nemesis.kill(leader ? *leader : other, run.random.spread(100ms, 3s));
  };

  for (uint64_t number = 1; number <= kTokens; ++number) {
    insist_on_payment(run, guest, payments.emplace_back(KeyedPayment{{number}}), "",
                      fmt::format("Authorization: Bearer {}\r\n", number));
  }
  for (uint64_t number = 1; number <= kTokens; ++number) {
    strike_now_and_then(10);
    replace_callers_token(run, name, std::to_string(number));
  }
  nemesis.heal();
  run.await("the queue of tokens to empty", 120s,
            [&] { return run.census.find(guest)->assignment.known_tokens.empty(); });
  const std::string newest = std::to_string(kTokens);
  for (KeyedPayment& payment : payments) {
    if (insist_on_payment(run, guest, payment, newest) != 200)
      run.narration.violation("the reply for token {} became {}", payment.order.token,
                              payment.status);
  }

  while (payments.size() < kPayments) {
    strike_now_and_then(2);
    payments.push_back({{payments.size() + 1}});
    const auto await = run.random.percent(50) ? gateway::Await::kSaved : gateway::Await::kReply;
    send_payment(run, guest, payments.back(), await, newest);
    if (run.random.percent(30)) run.pass(run.random.spread(1ms, 200ms));
  }
  nemesis.heal();
  for (KeyedPayment& payment : payments) insist_on_payment(run, guest, payment, newest);
  payments.push_back({{payments.size() + 1}});
  if (insist_on_payment(run, guest, payments.back(), newest) != 503)
    run.narration.violation("a full guest took another key");

  const std::vector<TallyEntry> entries = read_tally(run, guest, history);
  for (const KeyedPayment& payment : payments) {
    const auto times = std::ranges::count(entries, payment.order.token, &TallyEntry::token);
    if (times != (payment.was_promised || payment.status == 410 ? 1 : 0))
      run.narration.violation("payment {} got {}, and was carried out {} times",
                              payment.order.token, payment.status, times);
  }
  run.await("every replica to vote", 120s, [&] { return run.healthy(guest); });
  run.audit();
  return run.narration.fingerprint();
}

uint64_t keys_on_disk(uint64_t seed, bool tracing) {
  constexpr Duration kLifetime = 10min;
  std::deque<KeyedPayment> payments;  // Gateways may hold them until the run has ended.
  KeyedPayment history{{.action = kTallyHistory}}, later_history = history;
  Simulation::Setup setup = draw_setup_of_one_guest(seed);
  setup.spec.key_limit = 1 + seed % 5;
  setup.spec.keys_in_memory = {static_cast<uint32_t>(1 + seed % 37)};
  setup.spec.key_lifetime = kLifetime;
  Simulation run(seed, tracing, setup);
  Nemesis nemesis(run);
  const GuestId guest = run.census.guests().begin()->first;
  const auto pay = [&](size_t count, int percent_of_faults) {
    for (const size_t end = payments.size() + count; payments.size() < end;) {
      if (run.random.percent(percent_of_faults)) {
        Machine& victim = run.random.percent(30) ? nemesis.some_gateway() : nemesis.some_seat();
        const auto fault = run.random.percent(50) ? &Nemesis::kill : &Nemesis::cut_power;
        (nemesis.*fault)(victim, run.random.spread(100ms, 3s));
      }
      insist_on_payment(run, guest, payments.emplace_back(KeyedPayment{{payments.size() + 1}}), "");
      if (run.random.percent(30))
        insist_on_payment(run, guest, payments[run.random.below(payments.size())], "");
    }
    run.await("every replica to vote", 120s, [&] { return run.healthy(guest); });
  };
  const auto repeat_all_and_expect = [&](KeyedPayment& tally, size_t first, int64_t times) {
    for (size_t at = first; at < payments.size(); ++at)
      insist_on_payment(run, guest, payments[at], "");
    const std::vector<TallyEntry> entries = read_tally(run, guest, tally);
    for (size_t at = first; at < payments.size(); ++at) {
      const auto count = std::ranges::count(entries, at + 1, &TallyEntry::token);
      if (count != times) run.narration.violation("payment {} ran {} times", at + 1, count);
    }
  };

  pay(100, 4);
  run.pass(40s);
  Machine& rotting = *seats_of(run, guest)[0];
  check_cold_pages(run, rotting, guest);
  spoil_cold_pages(run, rotting, guest);
  pay(30, 0);
  run.pass(60s);
  for (const Machine* seat : seats_of(run, guest)) check_cold_pages(run, *seat, guest);
  nemesis.black_out(nemesis.some_host(), 1s);
  repeat_all_and_expect(history, 0, 1);

  run.pass(kLifetime + 10s);
  for (size_t at = 60; at < payments.size(); ++at) insist_on_payment(run, guest, payments[at], "");
  repeat_all_and_expect(later_history, 60, 2);
  nemesis.heal();
  run.await("every replica to vote", 120s, [&] { return run.healthy(guest); });
  run.audit();
  return run.narration.fingerprint();
}

}  // namespace tercet::sim
