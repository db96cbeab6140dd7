#include "sim/shoppers.h"

#include <cstring>

#include "common/exchange/problems.h"

namespace tercet::sim {
namespace {

constexpr std::array kOtherActions = {kTallyCount, kTallyDefer, kTallyScribble};

std::vector<TallyEntry> tally_entries_in(ByteView body) {
  std::vector<TallyEntry> entries(body.size() / sizeof(TallyEntry));
  if (!entries.empty())
    std::memcpy(entries.data(), body.data(), entries.size() * sizeof(TallyEntry));
  return entries;
}

}  // namespace

Shoppers::Shoppers(Simulation& run) : run_(run), random_(run.random.fork()) {
  run.fleet.on_call = [this](Machine& gateway, const GuestSpec& spec, uint64_t, const Call& call,
                             const auto& done) {
    Order& order = order_of(call);
    const uint64_t token = order.order.token;
    if (spec.archive.value.restored_as == RestoredAs::kFork && !order.is_approved &&
        spec.id != released_)
      run_.narration.violation("a fork charges order {:x} unasked", token);
    run_.narration.say("order {:x} is charged under {:x}", token, call.key.low);
    if (!order.charged_under) order.charged_at = run_.world.scheduler.now();
    if (std::exchange(order.charged_under, call.key).value_or(call.key) != call.key)
      run_.narration.violation("order {:x} is charged under a second key", token);
    gateway.node->process.loop.after(random_.spread(100us, 300ms),
                                     [done] { done({.status = 200}); });
  };
}

Shoppers::Order& Shoppers::order_of(const Call& call) {
  return *std::ranges::find(orders_, tally_entries_in(call.request.body).at(0).token,
                            [](const Order& each) { return each.order.token; });
}

void Shoppers::repeat_all() {
  for (Order& order : orders_) {
    if (order.only_of) continue;  // A question of check().
    order.asks_saved = false;
    if (std::exchange(order.confirmed, std::nullopt)) attempt(order);
  }
}

bool Shoppers::review(gateway::Gateway& gateway, GuestId fork) {
  const gateway::ReviewStatus status = gateway.review_of(fork);
  for (const auto& [number, output] : status.calls) {
    Order& order = order_of(decode<Call>(output.payload.view()).value());
    order.is_approved |= !order.charged_under;
    gateway.decide_call(
        fork, number,
        {order.charged_under ? std::optional(Response{.status = 200}) : std::nullopt});
  }
  return status.hold == Hold::kReview && status.calls.empty() && !status.has_open_work;
}

void Shoppers::await_answers() {
  run_.await("every order to be answered", 90s, [&] {
    return std::ranges::all_of(
        orders_, [](const Order& order) { return order.confirmed || order.is_in_doubt; });
  });
}

void Shoppers::check_fork() {
  await_answers();
  for (const Order& order : orders_) {
    if (order.order.action == kTallyCall && !order.only_of && order.confirmed &&
        !order.charged_under)
      run_.narration.violation("order {:x} is confirmed, and was never charged", order.order.token);
  }
}

Shoppers::Order& Shoppers::add(TallyAction action) {
  const auto token = checksum(random_.bytes(8));
  return orders_.emplace_back(Order{{token, action, action == kTallyDefer ? 20'000u : 2u}});
}

void Shoppers::order(int count, Duration span) {
  for (; count > 0; --count) {
    Order& order = add(random_.percent(50) ? kTallyCall : random_.pick(kOtherActions));
    order.asks_saved = random_.percent(20);
    run_.world.scheduler.after(random_.between(0ns, span), [this, &order] { attempt(order); });
  }
}

Duration Shoppers::time_a_charge() {
  Order& order = add(kTallyCall);
  const Instant sent = run_.world.scheduler.now();
  attempt(order);
  run_.await("a charge", 5s, [&] { return order.confirmed.has_value(); });
  return order.charged_at - sent;
}

void Shoppers::attempt(Order& order) {
  if (order.confirmed) return;
  run_.world.scheduler.after(random_.between(300ms, 1500ms), [this, &order] { attempt(order); });

  std::vector<std::pair<GatewayNode*, GuestId>> doors;
  for (const Machine* machine : run_.fleet.with_role(Role::kGateway)) {
    if (!machine->node) continue;
    for (const GuestReport& report : machine->gateway()->gateway().reports()) {
      if (report.guest == order.only_of.value_or(report.guest))
        doors.emplace_back(machine->gateway(), report.guest);
    }
  }
  if (doors.empty()) return;
  const auto hear = [this, &order](const gateway::Answer& answer) {
    const bool is_confirmed =
        answer.verdict == gateway::Verdict::kSaved ||
        (answer.verdict == gateway::Verdict::kReplied && answer.reply.response.status == 200);
    order.is_in_doubt |= answer.reply.response.body == problem::kKeyInDoubt.body;
    if (!is_confirmed || order.confirmed) return;
    order.confirmed = run_.world.scheduler.now();
    order.reply = answer.reply.response.body;
  };
  const auto [node, guest] = random_.pick(doors);
  node->process.loop.defer([node = node, guest = guest, &order, hear] {
    const ByteView body(reinterpret_cast<const char*>(&order.order), sizeof order.order);
    node->gateway().submit(
        guest, {std::to_string(order.order.token), {"POST", "/", "", body}, CallerIdentity{}},
        order.asks_saved ? gateway::Await::kSaved : gateway::Await::kReply, hear);
  });
}

Bytes Shoppers::ask(GuestId guest, const TallyOrder& order) {
  Order& asked = orders_.emplace_back(Order{.order = order, .only_of = guest});
  attempt(asked);
  run_.await("the continuation to answer", 60s, [&] { return asked.confirmed.has_value(); });
  return asked.reply;
}

void Shoppers::excuse_last(Duration time) {
  for (Order& order : orders_)
    order.is_excused |= order.confirmed > run_.world.scheduler.now() - time;
}

void Shoppers::check(GuestId guest, Instant confirmed_before) {
  run_.await("every order to be confirmed", 90s, [&] {
    return std::ranges::all_of(orders_,
                               [](const Order& order) { return order.confirmed.has_value(); });
  });
  std::deque<Order> orders = orders_;
  std::erase_if(orders, [](const Order& order) { return order.only_of.has_value(); });
  std::multiset<uint64_t> taken;
  for (const TallyEntry& entry :
       tally_entries_in(ask(guest, {checksum(random_.bytes(8)), kTallyHistory}))) {
    if (entry.cause == kTallyRequest) taken.insert(entry.token);
  }
  for (const Order& order : orders) {
    const uint64_t token = order.order.token;
    const bool is_promised = *order.confirmed < confirmed_before && !order.is_excused;
    if (taken.count(token) > 1) run_.narration.violation("order {:x} was taken twice", token);
    if (!taken.contains(token) && (is_promised || order.charged_under))
      run_.narration.violation("order {:x} was {}, and is lost", token,
                               is_promised ? "confirmed" : "charged");
    // A repeat of one that was lost must not charge again either.
    const Bytes reply = ask(guest, order.order);
    if (is_promised && !order.reply.empty() && reply != order.reply)
      run_.narration.violation("order {:x} has a second reply", token);
  }
}

}  // namespace tercet::sim
