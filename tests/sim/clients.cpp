#include "sim/clients.h"

#include <algorithm>

#include "common/exchange/problems.h"

namespace tercet::sim {

using gateway::Verdict;

Clients::Clients(World& world, Narration& narration, Fleet& fleet, const Census& census)
    : scheduler_(world.scheduler),
      narration_(narration),
      fleet_(fleet),
      census_(census),
      arrivals_(world.random.fork()),
      reactions_(world.random.fork()) {
  fleet.on_call = std::bind_front(&Clients::serve_call, this);
}

History& Clients::history_of(GuestId guest) {
  return histories_.try_emplace(guest, narration_, guest).first->second;
}

bool Clients::idle() const {
  return std::ranges::all_of(unfinished_, [&](const auto& count) {
    return count.second == 0 || !census_.find(count.first);
  });
}

const Errand& Clients::send(GuestId guest, TallyAction action, uint32_t amount, Manner manner) {
  Errand& errand = history_of(guest).add({arrivals_.next(), action, amount}, scheduler_.now());
  Client& client = clients_.emplace_back(Client{guest, errand, manner});
  ++unfinished_[guest];
  attempt(client);
  if (manner.stutters) attempt(client);
  return errand;
}

void Clients::send_any(GuestId guest, Random& random) {
  Manner manner{.keyed = random.percent(80)};
  manner.asks_saved = manner.keyed && random.percent(25);
  manner.stutters = manner.keyed && random.percent(5);
  manner.stamps_key = manner.keyed && !manner.asks_saved && random.percent(40);
  manner.padding = random.below(random.percent(97) ? 64 : 20'000);

  const uint64_t kind = random.below(100);
  const auto microseconds = static_cast<uint32_t>(random.spread(100us, 100ms) / 1us);
  if (kind < 6) {
    send(guest, kTallyCompute, random.below(3000), manner);
  } else if (kind < 12) {
    send(guest, kTallyDefer, microseconds, manner);
  } else if (kind < 15) {
    send(guest, kTallyTick, microseconds, manner);
  } else if (kind < 21 && makes_calls) {
    send(guest, kTallyCall, 0, manner);
  } else if (kind < 26) {
    send(guest, kTallyScribble, random.below(4), manner);
  } else if (kind >= 98) {
    send(guest, kTallyCrash, kind == 98 ? 0 : microseconds / 8, manner);
  } else {
    send(guest, kind < 30 ? kTallyPrint : kTallyCount, 0, manner);
  }
}

void Clients::send_burst(GuestId guest, int count, Duration span) {
  for (int sent = 0; sent < count; ++sent) {
    ++unfinished_[guest];
    scheduler_.after(arrivals_.between(0ns, span), [this, guest] {
      --unfinished_[guest];
      send_any(guest, arrivals_);
    });
  }
}

void Clients::inherit(GuestId original, GuestId copy, Instant began) {
  history_of(copy).inherit_upgrades(history_of(original), began);
  for (size_t at = 0, count = clients_.size(); at < count; ++at) {
    const Client& client = clients_[at];
    if (client.guest != original) continue;
    Errand& errand = history_of(copy).inherit(client.errand, began);
    if (errand.answered) clients_.push_back({copy, errand, client.manner, /*waiting=*/false});
  }
}

void Clients::repeat_old_requests(GuestId guest) {
  int left = 4;
  for (Client& client : clients_) {
    if (client.guest != guest || !client.manner.keyed || client.waiting) continue;
    client.waiting = true;
    ++unfinished_[guest];
    attempt(client);
    if (--left == 0) return;
  }
}

std::string Clients::key_of(const Client& client) {
  const uint64_t token = client.errand.order.token;
  if (!client.manner.keyed) return "";
  if (!client.manner.stamps_key) return fmt::format("{:x}", token);
  const int64_t stamp = (FakeLoop::kBeginning + client.errand.first_sent).time_since_epoch() / 1ms;
  return fmt::format("{:08x}-{:04x}-7000-8000-{:012x}", stamp >> 16, stamp & 0xffff, token >> 16);
}

void Clients::attempt_after(Duration delay, Client& client) {
  scheduler_.cancel(client.patience);
  client.patience = scheduler_.after(delay, [this, &client] {
    const bool may_repeat = client.manner.keyed || client.errand.attempts_not_refused == 0;
    may_repeat&& repeats ? attempt(client) : finish(client);
  });
}

void Clients::attempt(Client& client) {
  const cluster::GuestRecord* record = census_.find(client.guest);
  if (!record) {
    // An etcd that was restored from an old copy may not list the guest until it is rebuilt.
    if (client.waiting && !census_.was_stopped(client.guest)) attempt_after(500ms, client);
    return;
  }
  std::vector<GatewayNode*> owners;
  for (const Machine& machine : fleet_.machines()) {
    if (machine.role != Role::kGateway || !machine.node) continue;
    const auto route = machine.gateway()->agent().find(record->spec.name);
    if (route.local && route.spec->id == client.guest) owners.push_back(machine.gateway());
  }
  if (client.waiting) {
    attempt_after(owners.empty() ? reactions_.between(50ms, 400ms) : reactions_.between(1s, 2s),
                  client);
  }
  if (owners.empty()) return;
  GatewayNode& gateway = *reactions_.pick(owners);
  ++client.errand.attempts_not_refused;
  gateway.process.loop.defer([this, &client, &gateway] { submit(client, gateway); });
}

void Clients::submit(Client& client, GatewayNode& gateway) {
  const TallyOrder& order = client.errand.order;
  Bytes body(reinterpret_cast<const char*>(&order), sizeof order);
  body.append(client.manner.padding, static_cast<char>(order.token));
  const std::string key = key_of(client);
  const bool asks_saved = client.manner.asks_saved && !client.errand.acknowledged;
  narration_.say("client sends {:x} to guest {}, action {}", order.token, client.guest,
                 order.action);
  gateway.gateway().submit(client.guest, {key, {"POST", "/", "", body}},
                           asks_saved ? gateway::Await::kSaved : gateway::Await::kReply,
                           [this, &client, &loop = gateway.process.loop,
                            was_saved = client.errand.acknowledged.has_value(),
                            answered = std::make_shared<bool>()](const gateway::Answer& answer) {
                             if (was_saved && answer.reply.response.status == 503)
                               narration_.violation(
                                   "{:x} was acknowledged, and is said to be dropped",
                                   client.errand.order.token);
                             if (std::exchange(*answered, true))
                               narration_.violation("one request got two answers");
                             if (!loop.stopped()) hear_when_due(client, answer, loop);
                           });
}

// As a gateway's client thread writes it.
void Clients::hear_when_due(Client& client, const gateway::Answer& answer, FakeLoop& loop) {
  if (answer.leave_at <= loop.now()) return hear(client, answer);
  loop.after(answer.leave_at.value() - loop.now(),
             [this, &client, kept = gateway::KeptAnswer(answer)] { hear(client, kept.answer()); });
}

void Clients::hear(Client& client, const gateway::Answer& answer) {
  Errand& errand = client.errand;
  narration_.say("client hears of {:x}: verdict {} {}", errand.order.token,
                 static_cast<int>(answer.verdict), answer.reason);
  narration_.fold(answer.reply.response.body);
  if (on_answer) on_answer(errand, answer);
  const uint16_t status = answer.reply.response.status;
  if (status == 400 || status == 410) return hear_key_refused(client, status);
  const bool is_held = status == 409 || status == 503;
  if (is_held) history_of(client.guest).note_held(errand);
  // To say that an earlier try is kept is to promise its delivery, as a 202 does.
  const bool saved = is_held
                         ? answer.reply.response.body == problem::kKept.body
                         : answer.verdict == Verdict::kReplied || answer.verdict == Verdict::kSaved;
  if (saved && !errand.acknowledged) {
    errand.acknowledged = scheduler_.now();
    on_acknowledged(client.guest, errand);
  }
  if (is_held) return try_again(client);
  if (answer.verdict == Verdict::kReplied) {
    history_of(client.guest).note_reply(errand, answer.reply.response, scheduler_.now());
    finish(client);
    if (std::exchange(client.manner.stutters, false) && repeats) {
      attempt_after(reactions_.spread(1ms, 1s), client);
    }
    return;
  }
  if (!saved && answer.verdict != Verdict::kUnknown) --errand.attempts_not_refused;
  if (client.waiting) attempt_after(reactions_.spread(saved ? 1ms : 50ms, 800ms), client);
}

// No run is long enough for a key to be forgotten.
void Clients::hear_key_refused(Client& client, uint16_t status) {
  const cluster::GuestRecord* record = census_.find(client.guest);
  if (record && !calendar_may_be_wrong(record->spec)) {
    narration_.violation("the fresh key of {:x} got {}", client.errand.order.token, status);
  }
  try_again(client);
}

void Clients::try_again(Client& client) {
  --client.errand.attempts_not_refused;
  if (client.waiting) attempt_after(reactions_.spread(50ms, 800ms), client);
}

void Clients::finish(Client& client) {
  scheduler_.cancel(client.patience);
  if (std::exchange(client.waiting, false)) --unfinished_[client.guest];
}

// Each attempt at a call gets another response, so a guest that took two would show it.
void Clients::serve_call(Machine& gateway, const GuestSpec& spec, uint64_t number, const Call& call,
                         std::function<void(const Response&)> done) {
  const uint16_t status = call_attempts_.note_attempt(gateway.name, spec.id, number);
  const auto answer = [&](Duration delay, Bytes body) {
    gateway.node->process.loop.after(delay, [done, status, body] { done({status, "", body}); });
  };
  const ByteView url = call.request.target;
  if (url == TALLY_FORBIDDEN_URL) narration_.violation("a call left an upgrade that was undone");
  if (url == TALLY_REPORT_URL) call_attempts_.check_report(spec.id, call.request.body);
  if (url == TALLY_SLOW_URL) return answer(reactions_.between(1s, 8s), "");
  if (url != TALLY_URL) return answer(reactions_.spread(100us, 5ms), "");

  History& history = history_of(spec.id);
  history.note_call(number, call.request.body);
  if (call_ends_at) {
    const Instant end = call_ends_at(history.errand_behind(call.request.body));
    return answer(std::max(0ns, end - scheduler_.now()), Bytes(call.request.body));
  }
  Bytes body = reactions_.bytes(8);
  answer(reactions_.spread(1ms, 300ms), std::move(body));
}

}  // namespace tercet::sim
